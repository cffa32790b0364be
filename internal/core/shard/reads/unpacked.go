package reads

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A client's read takes its records from the store's table of hot values, which keeps them unpacked. An unpacked record
// is a stored one whose document happens not to be compressed, so nothing else here needs to tell the two apart.

// borrow returns one of a tenant's records, or nil, in memory that the next call overwrites.
func (r *Reading) borrow(tenant string, key []byte) []byte {
	space, live := r.From.(*storage.Live)
	if !live {
		return r.Get(key)
	}
	r.unpacksFor = tenant
	stored, err := r.unpacking.Get(space, key, r)
	r.Check(err)
	return stored
}

// borrowAsked is borrow for a get, which may have been looked ahead for. It returns the record's key too.
func (r *Reading) borrowAsked(q *pb.GetRequest) (key, stored []byte) {
	if a := r.ahead; a != nil && a.get == q && a.bank == r.Bank {
		r.unpacksFor = q.Tenant
		stored, err := r.unpacking.Finish(&r.live, &a.record, r)
		r.Check(err)
		return a.key, stored
	}
	r.key = r.AppendRecord(r.key[:0], q.Tenant, q.Key)
	return r.key, r.borrow(q.Tenant, r.key)
}

// scanRecords visits some of a tenant's records, as they are at one moment.
func (r *Reading) scanRecords(from storage.Reader, tenant string, span storage.Span, visit func(key, stored []byte) bool) {
	switch space, live := from.(*storage.Live); {
	case live:
		r.unpacksFor = tenant
		r.Check(r.unpacking.Scan(space, span, r, visit))
	case span.Backward:
		r.Check(from.ScanBackward(span.Start, span.End, visit))
	default:
		r.Check(from.Scan(span.Start, span.End, visit))
	}
}

// Unpack implements storage.Unpacker. It leaves every failure for the read itself to meet.
func (r *Reading) Unpack(to, stored []byte, mostBytes int) []byte {
	compressed := keyspace.ParseRecord(stored).Compressed
	head := len(stored) - len(compressed)
	if keyspace.IsStandIn(stored) || head+compression.Size(compressed) > mostBytes {
		return nil
	}
	apart := r.Apart()
	unpacked := apart.AppendDecompressed(append(to, stored[:head]...), r.unpacksFor, compressed)
	// After an interruption, the record may be of other keys than the dictionary that was found for it.
	if apart.Err != nil || !compression.IsPlain(unpacked[len(to)+head:]) || r.interrupted() || r.purged() {
		return nil
	}
	return unpacked
}
