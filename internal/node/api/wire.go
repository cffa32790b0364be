package api

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Two bytes of protobuf can stand for an empty message that takes a hundred in memory. So repeated
// fields are counted in a client's bytes before those are decoded.

var (
	requestFields = (&pb.Request{}).ProtoReflect().Descriptor().Fields()
	idField       = requestFields.ByName("id").Number()
	commitField   = requestFields.ByName("commit").Number()
	moveField     = requestFields.ByName("move").Number()
)

// The only repeated field of a RequestBatch or a ResponseBatch, and that of a CommitRequest or a MoveRequest.
const (
	batchItems protowire.Number = 1
	bodyItems  protowire.Number = 2
)

// splitBatch appends the encoded requests of a RequestBatch to a slice.
func splitBatch(requests [][]byte, batch []byte) ([][]byte, *pb.Error) {
	whole := scan(batch, func(number protowire.Number, value []byte, _ uint64) {
		if number == batchItems && len(requests) <= limits.BatchRequests {
			requests = append(requests, value)
		}
	})
	if len(requests) > limits.BatchRequests {
		return nil, tooLarge("a batch may have %d requests", limits.BatchRequests)
	}
	return requests, require(whole, "the batch is not protobuf")
}

// decodeRequest returns a request, which has nothing but its id if it is refused.
func decodeRequest(encoded []byte) (*pb.Request, *pb.Error) {
	request := &pb.Request{}
	ops, tenants, sound := 0, 0, true
	whole := scan(encoded, func(number protowire.Number, body []byte, integer uint64) {
		switch number {
		case idField:
			request.Id = integer
		case commitField:
			ops += countItems(body, &sound)
		case moveField:
			tenants += countItems(body, &sound)
		}
	})
	id := request.Id
	switch {
	case len(encoded) > limits.RequestBytes:
		return request, tooLarge("a request may take %d bytes; split it", limits.RequestBytes)
	case ops > limits.CommitOps:
		return request, errTooManyOps()
	case tenants > limits.MoveTenants:
		return request, errTooManyTenants()
	case !whole || !sound || request.UnmarshalVT(encoded) != nil:
		return &pb.Request{Id: id}, invalid("the request is not protobuf")
	}
	return request, nil
}

// countItems clears sound if it could not count to the end: the decoder is more forgiving than scan.
func countItems(body []byte, sound *bool) (count int) {
	*sound = *sound && scan(body, func(number protowire.Number, _ []byte, _ uint64) {
		if number == bodyItems {
			count++
		}
	})
	return count
}

// scan visits a message's fields, with the value of those that are bytes or varints, and reports
// whether it reached the end.
func scan(message []byte, visit func(number protowire.Number, bytes []byte, integer uint64)) bool {
	for len(message) > 0 {
		number, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return false
		}
		message = message[n:]
		var bytes []byte
		var integer uint64
		switch kind {
		case protowire.BytesType:
			bytes, n = protowire.ConsumeBytes(message)
		case protowire.VarintType:
			integer, n = protowire.ConsumeVarint(message)
		default:
			n = protowire.ConsumeFieldValue(number, kind, message)
		}
		if n < 0 {
			return false
		}
		visit(number, bytes, integer)
		message = message[n:]
	}
	return true
}

// bodies yields the kinds of body that a Request or a Response can have.
func bodies(envelope proto.Message) iter.Seq[protoreflect.FieldDescriptor] {
	return each(envelope.ProtoReflect().Descriptor().Oneofs().ByName("body").Fields())
}

// bodyOf returns the message inside a response.
func bodyOf(response *pb.Response) protoreflect.Message {
	envelope := response.ProtoReflect()
	return envelope.Get(envelope.WhichOneof(responseBody)).Message()
}

var responseBody = (&pb.Response{}).ProtoReflect().Descriptor().Oneofs().ByName("body")

// each yields the items of one of protoreflect's lists.
func each[T any](list interface {
	Len() int
	Get(int) T
}) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := 0; i < list.Len() && yield(list.Get(i)); i++ {
		}
	}
}
