package keyspace

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// IdempotencyRecord remembers the answer to an idempotency key.
type IdempotencyRecord struct {
	Fingerprint        uint64
	Origin             pb.Region
	Offset, Epoch, Seq uint64
	Replaced           uint64 // as in the write's entry
	UnixSeconds        uint64 // the date of that entry, or zero if it is unknown
	Results            string // see encodeResults
	Generation         uint32 // in which a commit found it; not stored
}

func ParseIdempotencyRecord(b []byte) *IdempotencyRecord {
	if len(b) < 9 {
		return nil
	}
	r := &IdempotencyRecord{Fingerprint: binary.LittleEndian.Uint64(b), Origin: pb.Region(b[8])}
	r.Results = string(Uvarints(b[9:], &r.Offset, &r.Epoch, &r.Seq, &r.Replaced, &r.UnixSeconds))
	return r
}

// Outlives reports whether an idempotency record is of a tenant that was purged, given the row that has its name.
func (r *IdempotencyRecord) Outlives(t *Row) bool {
	return !t.Exists() || t.Predecessor.Include(r.Origin, r.Offset)
}

func (r *IdempotencyRecord) Within(ends *shardpb.LogEnds) bool {
	if r.Origin == pb.East {
		return ends != nil && r.Offset <= ends.East
	}
	return ends != nil && r.Offset <= ends.West
}

func (r IdempotencyRecord) AppendTo(b []byte) []byte {
	b = append(binary.LittleEndian.AppendUint64(b, r.Fingerprint), byte(r.Origin))
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, r.Offset), r.Epoch), r.Seq)
	b = binary.AppendUvarint(binary.AppendUvarint(b, r.Replaced), r.UnixSeconds)
	return append(b, r.Results...)
}

func (r *IdempotencyRecord) InDoubt(d *shardpb.KeyDoubts, here pb.Region) bool {
	return d != nil && (r.Within(d.Through) || r.Origin != here && r.Offset > d.InboxAfter && r.Offset <= d.InboxThrough)
}

// Precedes reports whether a write was in force when a branch left its tenant's order.
func (r *IdempotencyRecord) Precedes(f *shardpb.Fork) bool {
	return r.Seq <= f.GetAfterSeq() && (f.GetPartedAt() == nil || r.Within(f.PartedAt))
}

// Fingerprint tells a repeat of a write from another write under the same key. Conditions are left
// out: a retry after a failover may rightly carry new ones. But they are all that a commit of checks alone asks.
func Fingerprint(ops []*pb.Op, resolves ...string) (sum uint64) {
	for _, id := range resolves {
		sum = xxh3.HashStringSeed(id, sum)
	}
	for _, op := range ops {
		sum = xxh3.HashSeed(op.Value, xxh3.HashStringSeed(op.Key, sum))
		if !op.Replaces() {
			sum = xxh3.HashSeed(codec.Encode(op.Add), xxh3.HashStringSeed("\x00"+op.Verb(), sum))
		}
		if op.Next != nil {
			sum = xxh3.HashSeed(codec.Encode(op.Next), sum)
		}
	}
	if !slices.ContainsFunc(ops, func(op *pb.Op) bool { return !op.Check }) {
		for _, op := range ops {
			sum = xxh3.HashSeed(codec.Encode(op), sum)
		}
	}
	return sum
}

func (k Keys) IdempotencyRecord(generation uint32, h KeyHash) []byte {
	return AppendKeyHash(k.Start(schema.IdempotencyRecords, 4+len(h)), generation, h)
}

func AppendKeyHash(b []byte, generation uint32, h KeyHash) []byte {
	return append(binary.BigEndian.AppendUint32(b, generation), h[:]...)
}

// KeyHash stands for a tenant's idempotency key, or for a deleted record's key. It is cryptographic because tenants
// choose the keys.
type KeyHash [12]byte

func HashKey(tenant, key string) KeyHash {
	var buffer [128]byte
	sum := sha256.Sum256(append(append(append(buffer[:0], tenant...), 0), key...))
	return KeyHash(sum[:len(KeyHash{})])
}

// ForPieces returns the hash under which a key's pieces are listed among the items of a key.
// They are not listed under the key itself, since each is decided apart.
func (h KeyHash) ForPieces() KeyHash {
	h[len(h)-1] = ^h[len(h)-1]
	return h
}

// SpareKey is the same for every forced replay of one write, whichever item of the ledger it was made from.
func SpareKey(key string, fingerprint uint64) string {
	var digits [16]byte
	return key + "\x00" + string(strconv.AppendUint(digits[:0], fingerprint, 16))
}
