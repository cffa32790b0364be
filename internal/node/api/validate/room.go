package validate

import (
	"encoding/binary"
	"unsafe"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Room is the memory of a decoded request, and of its body if that is a get.
type Room struct {
	request pb.Request
	body    pb.Request_Get
	get     pb.GetRequest
	after   string
}

func (r *Room) blankGet() *pb.Request {
	r.request.Body, r.body.Get = &r.body, &r.get
	return &r.request
}

// Decode measures a request and decodes it, in place of the room's last. It returns nil for one that [Measure] or
// [Outline.Decode] would refuse. The request's strings lie in the encoded bytes, which must never change.
func (r *Room) Decode(encoded []byte) *pb.Request {
	*r = Room{}
	if r.decodeUsualGet(encoded) {
		return r.blankGet()
	}
	*r = Room{}
	o, refusal := Measure(encoded)
	if refusal != nil || o.unknown {
		return nil
	}
	if o.body.number == getField {
		r.blankGet()
	}
	if r.request.UnmarshalVTUnsafe(encoded) != nil {
		return nil
	}
	return &r.request
}

// These are the first bytes of the fields of a usual get: a field's number, above its wire type.
const (
	idTag      = 1 << 3
	getTag     = 3<<3 | 2
	expiryTag  = 11<<3 | 1
	timeoutTag = 13 << 3
	labelTag   = 15<<3 | 1

	tenantTag = 1<<3 | 2
	keyTag    = 2<<3 | 2
	afterTag  = 3<<3 | 2
)

// decodeUsualGet takes nine requests in ten, in one pass and a fifth of the time. It refuses nothing: whatever is not
// spelled in the plainest way is left to the general decoder. FuzzRoom compares the two.
func (r *Room) decodeUsualGet(b []byte) bool {
	var seen uint32 // by field number
	for len(b) > 1 {
		tag, bit := b[0], uint32(1)<<(b[0]>>3)
		value, size := uint64(b[1]), 1
		switch {
		case seen&bit != 0:
			return false
		case tag == expiryTag || tag == labelTag:
			if len(b) <= 8 {
				return false
			}
			value, size = binary.LittleEndian.Uint64(b[1:]), 8
		case value >= 0x80:
			if value, size = binary.Uvarint(b[1:]); size <= 0 {
				return false
			}
		}
		b, seen = b[1+size:], seen|bit
		switch {
		case tag == idTag:
			r.request.Id = value
		case tag == timeoutTag:
			r.request.TimeoutMs = uint32(value)
		case tag == expiryTag:
			r.request.Expiry = int64(value)
		case tag == labelTag:
			r.request.RequestId = value
		case tag == getTag && value <= uint64(len(b)) && r.decodeNames(b[:value]):
			b = b[value:]
		default:
			return false
		}
	}
	return len(b) == 0 && seen&(1<<(getTag>>3)) != 0
}

// decodeNames takes a tenant, a key and perhaps a token, in that order.
func (r *Room) decodeNames(b []byte) bool {
	r.get.Tenant, b = cutShortText(b, tenantTag)
	r.get.Key, b = cutShortText(b, keyTag)
	if r.after, b = cutShortText(b, afterTag); r.after != "" {
		r.get.After = &r.after
	}
	return len(b) == 0
}

// cutShortText takes a field of 1 to 127 bytes from the front, if one with that tag is there.
func cutShortText(b []byte, tag byte) (text string, rest []byte) {
	if len(b) < 3 || b[0] != tag || b[1] == 0 || b[1] >= 0x80 || int(b[1]) > len(b)-2 {
		return "", b
	}
	return unsafe.String(&b[2], int(b[1])), b[2+int(b[1]):]
}
