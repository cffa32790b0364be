package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Record is a stored document, with the write that put it.
type Record struct {
	Origin     pb.Region
	Offset     uint64
	Epoch, Seq uint64
	Compressed []byte
}

func (r Record) AppendTo(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(r.Origin)), r.Offset)
	return append(binary.AppendUvarint(binary.AppendUvarint(b, r.Epoch), r.Seq), r.Compressed...)
}

// ParseRecord reads what AppendTo wrote; nothing at all is a record with no document.
func ParseRecord(b []byte) (r Record) {
	if len(b) > 0 {
		r.Origin = pb.Region(b[0])
		r.Offset, b = cutUvarint(b[1:])
		r.Epoch, b = cutUvarint(b)
		r.Seq, r.Compressed = cutUvarint(b)
	}
	return r
}

// cutUvarint returns no rest if there is no whole number.
func cutUvarint(b []byte) (number uint64, rest []byte) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), b[1:]
	}
	number, n := binary.Uvarint(b)
	if n <= 0 {
		return 0, nil
	}
	return number, b[n:]
}

// Uvarints reads numbers from the front of b and returns the rest, or nil if b is too short.
func Uvarints(b []byte, numbers ...*uint64) []byte {
	for _, number := range numbers {
		var n int
		*number, n = binary.Uvarint(b)
		if n <= 0 {
			return nil
		}
		b = b[n:]
	}
	return b
}

// WritePlace is where a write stood in its tenant's order and in its log. Both a stored record and an
// item have it, so it links a stranded write to the one that it overwrote.
type WritePlace struct{ Epoch, Seq, Offset uint64 }

func (r Record) Place() WritePlace { return WritePlace{r.Epoch, r.Seq, r.Offset} }

// StandIn is what a lost record counts as, in its tenant's size. Only the leader judges that, so that all replicas
// count alike. A re-seed stores it in the lost record's place, so that the other region does not say that the record is
// missing.
//
// It has the lost record's checksum where a record has its offset. The region that lost the record may find it
// again, and must not then give it up when it is re-seeded in turn, and is sent its own stand-in back.
func StandIn(documentBytes uint32, of engine.Checksum) []byte {
	return Record{Offset: uint64(of.Size)<<32 | uint64(of.CRC), Compressed: bytes.Repeat([]byte("0"), int(max(documentBytes, 1)))}.AppendTo(nil)
}

var ErrStandIn = errors.New("it was lost before the other region sent the shard")

// IsStandIn goes by the origin, which every real record has.
func IsStandIn(stored []byte) bool { return len(stored) > 0 && stored[0] == 0 }

// StandInOfSize returns a record's stand-in that is stored in so many bytes, or its smallest.
func StandInOfSize(size int, of engine.Checksum) []byte {
	return StandIn(uint32(max(size-len(StandIn(1, of))+1, 1)), of)
}

// Record returns the key of a tenant's record.
func (k Keys) Record(tenant, key string) []byte {
	return k.AppendRecord(make([]byte, 0, len(k.Prefix)+1+len(tenant)+1+len(key)), tenant, key)
}

func (k Keys) AppendRecord(b []byte, tenant, key string) []byte {
	b = append(append(append(b, k.Prefix...), k.Bank|byte(schema.Records)), tenant...)
	return append(append(b, 0), key...)
}

// RecordOf names the record that damage is to, if it is to one. The damage may be nil.
func (k Keys) RecordOf(d *engine.Damage) (tenant, key string, isRecord bool) {
	if d == nil {
		return "", "", false
	}
	rest, isRecord := bytes.CutPrefix(d.Key, k.Start(schema.Records, 0))
	before, after, _ := bytes.Cut(rest, []byte{0})
	return string(before), string(after), isRecord
}

// RangeOf returns the range of records that a list speaks of.
func (k Keys) RangeOf(list *shardpb.KeyList) (start, end []byte) {
	_, end = k.Table(schema.Records)
	if len(list.End) > 0 {
		end = k.Named(schema.Records, string(list.End))
	}
	return k.Named(schema.Records, string(list.Start)), end
}
