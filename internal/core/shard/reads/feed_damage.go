package reads

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant with a record that cannot be read can have no whole reset, and must not hold up its neighbours. So the
// place names it with that record, and its writes are left out. Once the record has been repaired, replaced or deleted,
// the tenant gets a walk of its own.

func (f *feeding) isSkipped(tenant string) bool {
	return slices.ContainsFunc(f.place.Skipped, func(s *pb.SkippedTenant) bool { return s.Tenant == tenant })
}

// skip takes back the read's failure at a tenant's record, if that was damage and the cursor has room.
func (f *feeding) skip(tenant, key string) bool {
	if !apply.IsDamage(f.Err) {
		return false
	}
	f.Err = nil
	switch {
	case !f.q.MaySkip:
		return f.stop(pb.FeedStop_FEED_STOP_CROSSING)
	case len(f.place.Skipped) > len(f.q.Place.Skipped):
		return f.stop(pb.FeedStop_FEED_STOP_MORE)
	}
	f.place.Skipped = append(f.place.Skipped, &pb.SkippedTenant{Tenant: strings.Clone(tenant), Key: strings.Clone(key)})
	return true
}

// skipUnreadable is skip for a page of a snapshot, which does not say which of its records failed.
func (f *feeding) skipUnreadable(tenant, start string) bool {
	failure := f.Err
	if !apply.IsDamage(failure) {
		return false
	}
	f.Err = nil
	key := f.tryRecords(tenant, start, limits.PageBytes)
	f.Err = failure
	return f.skip(tenant, key)
}

// tryRecords reads over so many bytes of records from a key on. If that fails, it returns the key to try again.
func (f *feeding) tryRecords(tenant, start string, bytes int) (reached string) {
	prefix, reached := len(f.Record(tenant, "")), start
	f.Scan(f.Record(tenant, start), f.Record(tenant, pastEveryKey), func(key, stored []byte) bool {
		reached = string(key[prefix:])
		if record := f.shown(key, stored); f.Err == nil {
			bytes -= len(key) - prefix + len(f.Decompress(tenant, record.Compressed))
		}
		if f.Err == nil {
			reached += "\x00"
		}
		return f.Err == nil && bytes >= 0
	})
	if _, key, isRecord := f.RecordOf(engine.DamagedValue(f.Err)); isRecord {
		return key
	}
	return reached
}

// returnToSkipped begins the walk of a skipped tenant whose record is no longer in the way.
func (f *feeding) returnToSkipped() {
	p := f.place
	if !f.q.MayWalk || p.Walk != nil || p.Shown != nil || f.Err != nil {
		return
	}
	if i := slices.IndexFunc(p.Skipped, f.isMended); i >= 0 {
		p.Walk = &pb.FeedWalk{Since: p.At.CloneVT(), Tenant: p.Skipped[i].Tenant, Alone: true}
		p.Skipped = slices.Delete(p.Skipped, i, i+1)
	}
}

func (f *feeding) isMended(s *pb.SkippedTenant) bool {
	if f.wants(s.Tenant) && f.StoredRow(s.Tenant).Live() { // A cursor that was made up may name any tenant.
		f.tryRecords(s.Tenant, s.Key, 0)
	}
	damaged := apply.IsDamage(f.Err)
	if damaged {
		f.Err = nil
	}
	return !damaged
}

// forgiveLostValue takes back the read's failure, if it met a value that no replica can supply.
func (f *feeding) forgiveLostValue() {
	if d := engine.DamagedValue(f.Err); d != nil && f.shard.Group.IsLost(d) {
		f.Err = nil
	}
}
