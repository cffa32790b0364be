package validate

import (
	"google.golang.org/protobuf/encoding/protowire"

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

// The only repeated field of a RequestBatch, and that of a CommitRequest or a MoveRequest.
const (
	batchItems protowire.Number = 1
	bodyItems  protowire.Number = 2
)

// Batch appends the encoded requests of a RequestBatch to a slice.
func Batch(requests [][]byte, batch []byte) ([][]byte, *pb.Error) {
	whole := scan(batch, func(number protowire.Number, value []byte, _ uint64) {
		if number == batchItems && len(requests) <= limits.BatchRequests {
			requests = append(requests, value)
		}
	})
	if len(requests) > limits.BatchRequests {
		return nil, TooLarge("a batch may have %d requests", limits.BatchRequests)
	}
	return requests, That(whole, "the batch is not protobuf")
}

// Decode returns a request, which has nothing but its id if it is refused.
func Decode(encoded []byte) (*pb.Request, *pb.Error) {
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
		return request, TooLarge("a request may take %d bytes; split it", limits.RequestBytes)
	case ops > limits.CommitOps:
		return request, TooManyOps()
	case tenants > limits.MoveTenants:
		return request, TooManyTenants()
	case !whole || !sound || request.UnmarshalVT(encoded) != nil:
		return &pb.Request{Id: id}, Invalid("the request is not protobuf")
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
