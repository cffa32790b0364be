package client

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A batch's responses are decoded one at a time, once their calls are known. Only the call can say what memory its
// response should have.

const responsesField = 1 // of a ResponseBatch

// splitBatch decodes all of a ResponseBatch but its responses, which it appends as they are.
func splitBatch(frame []byte, responses [][]byte) (*pb.ResponseBatch, [][]byte, error) {
	batch := &pb.ResponseBatch{}
	for len(frame) > 0 {
		number, kind, n := protowire.ConsumeField(frame)
		if n < 0 {
			return nil, nil, protowire.ParseError(n)
		}
		field := frame[:n]
		frame = frame[n:]
		if number == responsesField && kind == protowire.BytesType {
			response, _ := protowire.ConsumeBytes(pastTag(field))
			responses = append(responses, response)
		} else if err := batch.UnmarshalVT(field); err != nil {
			return nil, nil, err
		}
	}
	return batch, responses, nil
}

// idOf returns zero, which no call has, for a response that has no id or is damaged.
func idOf(response []byte) uint64 {
	for len(response) > 0 {
		number, kind, n := protowire.ConsumeField(response)
		if n < 0 {
			break
		}
		if number == idField && kind == protowire.VarintType {
			id, _ := protowire.ConsumeVarint(pastTag(response))
			return id
		}
		response = response[n:]
	}
	return 0
}

// pastTag takes a field that is known to be whole.
func pastTag(field []byte) []byte {
	_, _, n := protowire.ConsumeTag(field)
	return field[n:]
}

// record is the response to a get, in one piece of memory.
type record struct {
	response pb.Response
	body     pb.Response_Get
	get      pb.GetResponse
}

// blank returns a response to decode into. Any other body will replace the one that it has.
func (r *record) blank() *pb.Response {
	*r = record{}
	r.response.Body, r.body.Get = &r.body, &r.get
	return &r.response
}

// decode reads the response to the call's attempt. A get that borrows is lent the given record.
func (k *call) decode(encoded []byte, lent *record) (response *pb.Response, _ error) {
	switch {
	case !k.isGet:
		response = &pb.Response{}
	case k.borrows:
		response = lent.blank()
	default:
		response = new(record).blank()
	}
	if k.borrows {
		err := response.UnmarshalVTUnsafe(encoded)
		if response.GetError() == nil && !response.Unconfirmed {
			return response, err
		}
		response = &pb.Response{} // Neither is lent, since the call keeps it through its next attempt.
	}
	return response, response.UnmarshalVT(encoded)
}
