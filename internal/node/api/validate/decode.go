package validate

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Batch appends the encoded requests of a RequestBatch to a slice.
func Batch(requests [][]byte, batch []byte) ([][]byte, *pb.Error) {
	const requestsField = 1
	for others := 0; len(batch) > 0; {
		f, rest, ok := nextField(batch)
		switch batch = rest; {
		case !ok:
			return nil, Invalid("the batch is not protobuf")
		case f.number != requestsField:
			others++
			if others > limits.MessageFields {
				return nil, tooManyFields()
			}
		case len(requests) == limits.BatchRequests:
			return nil, TooLarge("a batch may have %d requests", limits.BatchRequests)
		default:
			requests = append(requests, f.bytes)
		}
	}
	return requests, nil
}

// MayReadRecords reports whether an encoded request has a get, a get of many or a list. It checks nothing.
func MayReadRecords(encoded []byte) bool {
	if len(encoded) > 0 && encoded[0] == getTag {
		return true
	}
	for fields := 0; len(encoded) > 0 && fields < limits.MessageFields; fields++ {
		var f field
		if f, encoded, _ = nextField(encoded); f.number == getField || f.number == getManyField || f.number == listField {
			return true
		}
	}
	return false
}

// Envelope returns the id and the bearer token of an encoded request, as far as they can be read.
func Envelope(encoded []byte) (id uint64, bearer []byte) {
	for fields := 0; len(encoded) > 0 && fields < limits.MessageFields; fields++ {
		var f field
		switch f, encoded, _ = nextField(encoded); f.number { // What is damaged has no rest, and Measure refuses it.
		case idField:
			id = f.integer
		case bearerField:
			bearer = f.bytes
		}
	}
	return id, bearer
}

// Outline is what is known of an encoded request before it is decoded.
//
// Two bytes of protobuf can stand for an empty message that takes a hundred in memory. So a request is first
// measured, which allocates nothing and stops at the first item too many. If it turns out to be large, its
// [Outline.Head] is enough to tell whether the caller may send it, and who pays for decoding it.
type Outline struct {
	ID uint64
	// Messages and Strings count the items of all its lists.
	Messages, Strings int

	encoded []byte
	body    field
	expiry  int64
	unknown bool // it has a field that this node does not know
}

// Measure outlines a request. The outline has the id even if the request is refused, where that can be read.
func Measure(encoded []byte) (Outline, *pb.Error) {
	o := Outline{encoded: encoded}
	for fields := 0; len(encoded) > 0; fields++ {
		f, rest, ok := nextField(encoded)
		switch encoded = rest; {
		case !ok:
			return o, notProtobuf()
		case fields == limits.MessageFields:
			return o, tooManyFields()
		case f.number == idField:
			o.ID = f.integer
		case f.number == expiryField:
			o.expiry = int64(f.integer)
		case requestShape.field(f.number).message == nil:
			o.unknown = o.unknown || !requestShape.field(f.number).scalar
		case o.body.number != 0:
			// The decoder would make each of them, and keep the last.
			o.ID, _ = Envelope(o.encoded) // The Go client puts it last.
			return o, Invalid("a request has one body")
		default:
			o.body = f
		}
	}
	if len(o.encoded) > limits.RequestBytes {
		return o, TooLarge("a request may take %d bytes; split it", limits.RequestBytes)
	}
	refusal := o.count(requestShape.field(o.body.number).message, o.body.bytes)
	return o, refusal
}

// count adds up the items of a message's lists, and of those within it.
func (o *Outline) count(s *shape, message []byte) *pb.Error {
	if s == nil {
		return nil
	}
	var given [mostFieldNumbers / 64]uint64
	var items [mostLists]int
	for fields := 0; len(message) > 0; {
		f, rest, ok := nextField(message)
		known := s.field(f.number)
		o.unknown = o.unknown || known.name == ""
		switch message = rest; {
		case !ok:
			return notProtobuf()
		case known.condition && len(f.bytes) == 0:
			return Invalid("%s is empty; give it a value or leave it out", known.name)
		case known.list == nil:
			fields++
			if fields > limits.MessageFields {
				return tooManyFields()
			}
			if known.name == "" {
				break
			}
			word, bit := &given[f.number/64], uint64(1)<<(f.number%64)
			if *word&bit != 0 { // The decoder would keep only the last.
				return Invalid("%s is given twice", known.name)
			}
			*word |= bit
		case items[known.listPlace] == known.list.most:
			return known.list.tooMany()
		case known.message != nil:
			items[known.listPlace]++
			o.Messages++
		default:
			items[known.listPlace]++
			o.Strings++
		}
		if known.message == nil {
			continue
		}
		if refusal := o.count(known.message, f.bytes); refusal != nil {
			return refusal
		}
	}
	return nil
}

// IsExpiredCommit reports whether the request is a commit that may no longer start.
func (o *Outline) IsExpiredCommit() bool {
	return o.body.number == commitField && o.expiry != 0 && o.expiry <= int64(clock.Now())
}

// Head decodes a request that was measured, but for its lists, its unknown fields and whatever is too long to be valid.
func (o *Outline) Head() *pb.Request {
	head, s := &pb.Request{Id: o.ID}, requestShape.field(o.body.number).message
	if s == nil {
		return head
	}
	var kept []byte
	for message := o.body.bytes; len(message) > 0; {
		f, rest, _ := nextField(message) // What is damaged has no rest, and Decode refuses it.
		if known := s.field(f.number); known.scalar && len(f.bytes) <= limits.OpaqueBytes {
			kept = append(kept, message[:len(message)-len(rest)]...)
		}
		message = rest
	}
	// Likewise.
	_ = head.UnmarshalVT(protowire.AppendBytes(protowire.AppendTag(nil, o.body.number, protowire.BytesType), kept))
	return head
}

// Decode returns a request that was measured. It shares no memory with the encoded one.
//
// One with an unknown field is refused, since that may be a guard, a bound or a filter of a later release.
func (o *Outline) Decode() (*pb.Request, *pb.Error) {
	if o.unknown {
		return o.Head(), Invalid("the request has a field that this node does not know, and could not obey; " +
			"see homeport.proto")
	}
	request := o.blank()
	if request.UnmarshalVT(o.encoded) != nil {
		return &pb.Request{Id: o.ID}, notProtobuf()
	}
	return request, nil
}

// blank returns a request to decode into. A get, which is nine requests in ten, is made in one piece.
func (o *Outline) blank() *pb.Request {
	if o.body.number != getField {
		return &pb.Request{}
	}
	return new(Room).blankGet()
}

// field is one field on the wire, with its value if that is bytes, a varint or a fixed64.
type field struct {
	number  protowire.Number
	bytes   []byte
	integer uint64
}

// nextField takes a message's first field. It refuses a group, which proto3 never sends, and in which any number of
// fields could hide.
func nextField(message []byte) (f field, rest []byte, ok bool) {
	if len(message) >= 2 && message[0]|message[1] < 0x80 && message[0]>>3 != 0 {
		// Most have a byte of tag, and one of length or value.
		number, value := protowire.Number(message[0]>>3), int(message[1])
		switch rest = message[2:]; protowire.Type(message[0] & 7) {
		case protowire.VarintType:
			return field{number: number, integer: uint64(value)}, rest, true
		case protowire.BytesType:
			if value <= len(rest) {
				return field{number: number, bytes: rest[:value]}, rest[value:], true
			}
		}
	}
	number, kind, n := protowire.ConsumeTag(message)
	if n < 0 || kind == protowire.StartGroupType {
		return field{}, nil, false
	}
	switch f.number, rest = number, message[n:]; kind {
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(rest)
	case protowire.VarintType:
		f.integer, n = protowire.ConsumeVarint(rest)
	case protowire.Fixed64Type:
		f.integer, n = protowire.ConsumeFixed64(rest)
	default:
		n = protowire.ConsumeFieldValue(number, kind, rest)
	}
	if n < 0 {
		return field{}, nil, false
	}
	return f, rest[n:], true
}
