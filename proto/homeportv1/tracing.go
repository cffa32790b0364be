package homeportv1

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// StageTakeover names the [Stage] in which no region that can be reached may write the tenant.
const StageTakeover = "wait for takeover"

// RequestID names a request in logs and spans. Zero is none.
type RequestID uint64

// NewRequestID draws one. A counter would tell each caller how many requests the others make.
func NewRequestID() RequestID { return RequestID(rand.Uint64() | 1) }

// Append adds its 16 hexadecimal digits.
func (id RequestID) Append(text []byte) []byte {
	var bytes [8]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(id))
	return hex.AppendEncode(text, bytes[:])
}

func (id RequestID) String() string { return string(id.Append(make([]byte, 0, 16))) }

// AppendLabels adds a request_id and a traceparent to an encoded [Request], unless they are empty.
func AppendLabels(request []byte, id RequestID, traceparent string) []byte {
	const idField, traceparentField = 15, 119
	if id != 0 {
		request = protowire.AppendFixed64(protowire.AppendTag(request, idField, protowire.Fixed64Type), uint64(id))
	}
	if traceparent != "" {
		request = protowire.AppendString(protowire.AppendTag(request, traceparentField, protowire.BytesType), traceparent)
	}
	return request
}

// ExpectedWait returns how long a request may take without being slow: a long poll's wait, or for ever if it scans.
func (r *Request) ExpectedWait() time.Duration {
	switch {
	case r.GetChanges() != nil || r.GetShardChanges() != nil || r.GetReadLog() != nil:
		return r.Wait()
	case r.Scans():
		return 24 * time.Hour
	}
	return 0
}
