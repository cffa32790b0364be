package ownership

import (
	"bytes"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/dchest/siphash"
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
	// Key is that of the entry's span. It is zero in a position that was parsed from a token.
	Key TokenKey
}

// TokenKey is the secret that signs tokens. Each region draws one for each shard, and writes it into
// the first entry of every span of that shard's log. So whoever has an entry has its key, in either
// region and after any failover or re-seed, and an entry has the same token everywhere.
type TokenKey [16]byte

// KeyOf returns the key that a message holds.
func KeyOf(b []byte) (key TokenKey) {
	copy(key[:], b)
	return key
}

const (
	macBytes      = 8
	checksumBytes = 4
	tokenBytes    = 1 + 8 + 2*binary.MaxVarintLen64 + macBytes + checksumBytes

	// SpelledBytes is room for any token or ETag.
	SpelledBytes = 2 * tokenBytes
)

// Strict, so that a position has one spelling.
var spelling = base64.RawURLEncoding.Strict()

// appendSpelled is spelling.AppendEncode, six bytes at a time. That took a tenth of a get.
func appendSpelled(to, b []byte) []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	var padded [tokenBytes + 8]byte
	var spelled [SpelledBytes]byte
	size := copy(padded[:tokenBytes], b)
	for from, at := 0, 0; from < size; from, at = from+6, at+8 {
		held, eight := binary.BigEndian.Uint64(padded[from:]), (*[8]byte)(spelled[at:])
		eight[0], eight[1] = alphabet[held>>58], alphabet[held>>52&63]
		eight[2], eight[3] = alphabet[held>>46&63], alphabet[held>>40&63]
		eight[4], eight[5] = alphabet[held>>34&63], alphabet[held>>28&63]
		eight[6], eight[7] = alphabet[held>>22&63], alphabet[held>>16&63]
	}
	return append(to, spelled[:(8*size+5)/6]...)
}

// ETag returns the ETag of the records that the entry put.
func (p Position) ETag() string {
	return string(p.AppendETag(make([]byte, 0, SpelledBytes)))
}

// AppendETag is ETag in the caller's memory.
func (p Position) AppendETag(to []byte) []byte {
	var b [tokenBytes]byte
	return appendSpelled(to, p.appendName(b[:0]))
}

// Token returns the position as a client of the tenant holds it. It ends in a MAC, which no client can
// make, and a checksum, by which even a replica that lacks the key can tell damage. Both cover the
// tenant's name, so another tenant's token is as invalid as a damaged one.
func (p Position) Token(tenant string) string {
	return string(p.AppendToken(make([]byte, 0, SpelledBytes), tenant))
}

// AppendToken is Token in the caller's memory.
func (p Position) AppendToken(to []byte, tenant string) []byte {
	var buffer [tokenBytes]byte
	// A term's low bits are mostly zero; rotated, it takes a byte or two.
	b := binary.AppendUvarint(p.appendName(buffer[:0]), bits.RotateLeft64(uint64(p.Term), -numberShift+1))
	b = binary.BigEndian.AppendUint64(b, p.Key.mac(tenant, b))
	return appendSpelled(to, binary.BigEndian.AppendUint32(b, checksum(tenant, b)))
}

// ParseToken returns the position that a token claims. Log.Authenticate says whether to believe it.
func ParseToken(tenant, token string) (Position, bool) {
	var buffer [tokenBytes]byte
	if spelling.DecodedLen(len(token)) > len(buffer) {
		return Position{}, false
	}
	n, err := spelling.Decode(buffer[:], []byte(token))
	if err != nil || n < 1+8+2+macBytes+checksumBytes {
		return Position{}, false
	}
	b := buffer[:n-checksumBytes]
	if checksum(tenant, b) != binary.BigEndian.Uint32(buffer[len(b):]) {
		return Position{}, false
	}
	b = b[:len(b)-macBytes]
	p := Position{Origin: pb.Region(b[0]), Incarnation: binary.BigEndian.Uint64(b[1:])}
	p.Offset, n = binary.Uvarint(b[9:])
	if n <= 0 {
		return Position{}, false
	}
	term, m := binary.Uvarint(b[9+n:])
	p.Term = Term(bits.RotateLeft64(term, numberShift-1))
	return p, m > 0 && 9+n+m == len(b) && p.Origin.Valid() && p.Offset > 0
}

// Authenticity is what a log can tell of a token's MAC.
type Authenticity int

const (
	// Genuine tokens were made by a node.
	Genuine Authenticity = iota
	// Forged tokens name an incarnation whose key the log has, and were not made with that key.
	Forged
	// UnknownKey is all that can be said of the rest. The token may be forged, or its key may have been
	// lost with a region's disks, or be yet to arrive.
	UnknownKey
)

// Authenticate judges a token that claims a position of this log. A region keeps its key from one
// incarnation to the next, so a token can be genuine though its span is yet to arrive, or was lost.
func (l *Log) Authenticate(tenant, token string, claimed Position) Authenticity {
	for i, span := range slices.Backward(l.Spans) {
		if i+1 < len(l.Spans) && bytes.Equal(span.TokenKey, l.Spans[i+1].TokenKey) {
			continue
		}
		claimed.Key = KeyOf(span.TokenKey)
		if subtle.ConstantTimeCompare(claimed.AppendToken(make([]byte, 0, SpelledBytes), tenant), []byte(token)) == 1 {
			return Genuine
		}
	}
	if l.hadIncarnation(claimed.Incarnation) {
		return Forged
	}
	return UnknownKey
}

// mac is SipHash-2-4 of a spelled-out position and a name. The position's own bytes say where it ends.
func (k TokenKey) mac(tenant string, position []byte) uint64 {
	var buffer [128]byte
	message := append(append(buffer[:0], position...), tenant...)
	return siphash.Hash(binary.LittleEndian.Uint64(k[:8]), binary.LittleEndian.Uint64(k[8:]), message)
}

func (p Position) appendName(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(p.Origin)), p.Incarnation)
	return binary.AppendUvarint(b, p.Offset)
}

func checksum(tenant string, b []byte) uint32 {
	return uint32(xxh3.HashSeed(b, xxh3.HashString(tenant)))
}
