package salvage

import (
	"bytes"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// recordAuditor is for keys whose logs have trimmed or lost entries that the group lacks. The records that one of those
// wrote are all that is left of it. It returns a function that is given any record, and passes on an item for each of
// those.
func (a *Audit) recordAuditor(owed func(key []byte, item *shardpb.Item)) func(key, value []byte) {
	firstOwed := map[pb.Region]uint64{}
	if !AnyGaps(a.group) { // A summary may not name the incarnation of a gap.
		firstOwed[pb.East], firstOwed[pb.West] = a.firstOwed(pb.East), a.firstOwed(pb.West)
	}
	return func(key, value []byte) {
		r := keyspace.ParseRecord(value)
		if !r.Origin.Valid() {
			return // It is a stand-in.
		}
		tenant, _, _ := strings.Cut(string(a.Rest(key)), "\x00")
		if r.Offset < firstOwed[r.Origin] || a.found[foundWrite{r.Origin, tenant, r.Place()}] {
			return
		}
		p, log := a.own.Position(r.Origin, r.Offset), a.own.Log(r.Origin)
		if r.Offset > log.End && a.stateless {
			p.Incarnation = 0 // Another may have begun since the summary.
		}
		if log.Trimmed < r.Offset && r.Offset <= log.End && !a.unreadable[p] || !a.owes(p) {
			return
		}
		owed(key, a.itemOfRecord(p, key, r))
	}
}

func (a *Audit) itemOfRecord(p ownership.Position, key []byte, r keyspace.Record) *shardpb.Item {
	tenant, name, _ := strings.Cut(string(a.Rest(key)), "\x00")
	item := ledger.PlacedItem(p, &shardpb.Entry{
		Tenant: tenant, Epoch: r.Epoch, Seq: r.Seq, Ops: []*pb.Op{{Key: name, Value: bytes.Clone(r.Compressed)}},
		Fingerprint: xxh3.HashStringSeed(p.ETag()+name, xxh3.Hash(r.Compressed)), Incomplete: true,
		PieceOf: a.requestOfRecord(r),
	})
	item.Offset = item.Write.Fingerprint // One write may have left several records.
	return item
}

// writePlace is all that a record and an idempotency record both say of their write.
type writePlace struct {
	origin pb.Region
	keyspace.WritePlace
}

// RequestsByPlace has what some idempotency records of one replica say.
type RequestsByPlace map[writePlace]*shardpb.KeyedRequest

// Add takes a key and a value of the table, and keeps them if their entry is wanted.
func (m RequestsByPlace) Add(key, value []byte, wanted func(origin pb.Region, offset uint64) bool) {
	r := keyspace.ParseIdempotencyRecord(value)
	if r == nil || !r.Origin.Valid() || !wanted(r.Origin, r.Offset) {
		return
	}
	m[writePlace{r.Origin, keyspace.WritePlace{Epoch: r.Epoch, Seq: r.Seq, Offset: r.Offset}}] = &shardpb.KeyedRequest{
		KeyHash:     bytes.Clone(key[len(key)-len(keyspace.KeyHash{}):]),
		Fingerprint: r.Fingerprint,
	}
}

// Of returns the request that put a record, or nil if it had no key or that has expired.
func (m RequestsByPlace) Of(r keyspace.Record) *shardpb.KeyedRequest {
	return m[writePlace{r.Origin, r.Place()}]
}

// requestOfRecord reads the idempotency records when it is first asked.
func (a *Audit) requestOfRecord(r keyspace.Record) *shardpb.KeyedRequest {
	if a.requests == nil {
		a.requests = RequestsByPlace{}
		owed := func(origin pb.Region, offset uint64) bool {
			return offset > a.own.Log(origin).End || a.owes(a.own.Position(origin, offset))
		}
		a.scanPastDamage(schema.IdempotencyRecords, func(key, value []byte) { a.requests.Add(key, value, owed) })
	}
	return a.requests.Of(r)
}
