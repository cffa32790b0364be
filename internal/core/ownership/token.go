package ownership

import (
	"encoding/base64"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Position names one entry of a shard's two logs. No other entry ever has the same origin,
// incarnation and offset.
type Position struct {
	Origin      pb.Region
	Incarnation uint64
	Offset      uint64
	// Term is the one that the entry was written under.
	Term Term
}

const (
	checksumBytes = 4
	tokenBytes    = 1 + 8 + 2*binary.MaxVarintLen64 + checksumBytes
)

// Strict, so that a position has one spelling.
var spelling = base64.RawURLEncoding.Strict()

// ETag returns the ETag of the records that the entry put.
func (p Position) ETag() string {
	var b [tokenBytes]byte
	return spell(p.appendName(b[:0]))
}

// Token returns the position as a client of the tenant holds it. The checksum covers the tenant's
// name, so another tenant's token is as invalid as a damaged one.
func (p Position) Token(tenant string) string {
	var buffer [tokenBytes]byte
	// A term's low bits are mostly zero; rotated, it takes a byte or two.
	b := binary.AppendUvarint(p.appendName(buffer[:0]), bits.RotateLeft64(uint64(p.Term), -numberShift+1))
	return spell(binary.BigEndian.AppendUint32(b, checksum(tenant, b)))
}

// ParseToken is the inverse of Token.
func ParseToken(tenant, token string) (Position, bool) {
	var buffer [tokenBytes]byte
	if spelling.DecodedLen(len(token)) > len(buffer) {
		return Position{}, false
	}
	n, err := spelling.Decode(buffer[:], []byte(token))
	if err != nil || n < 1+8+2+checksumBytes {
		return Position{}, false
	}
	b := buffer[:n-checksumBytes]
	if checksum(tenant, b) != binary.BigEndian.Uint32(buffer[len(b):]) {
		return Position{}, false
	}
	p := Position{Origin: pb.Region(b[0]), Incarnation: binary.BigEndian.Uint64(b[1:])}
	if p.Offset, n = binary.Uvarint(b[9:]); n <= 0 {
		return Position{}, false
	}
	term, m := binary.Uvarint(b[9+n:])
	p.Term = Term(bits.RotateLeft64(term, numberShift-1))
	return p, m > 0 && 9+n+m == len(b) && p.Origin.Valid() && p.Offset > 0
}

func (p Position) appendName(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(p.Origin)), p.Incarnation)
	return binary.AppendUvarint(b, p.Offset)
}

func checksum(tenant string, b []byte) uint32 {
	return uint32(xxh3.HashSeed(b, xxh3.HashString(tenant)))
}

func spell(b []byte) string {
	var text [2 * tokenBytes]byte
	return string(spelling.AppendEncode(text[:0], b))
}
