package shard

import (
	"bytes"
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shedSeeks is how many keys one step looks for. Each stands for all that its tenant has in its table, if that is one range.
const shedSeeks = 64

// ShedStep is like UndoStep, for deleting the keys of the tenants that the shard has given up.
func ShedStep(uint32) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_ShedStep{ShedStep: &shardpb.Step{}}}
}

// Shedding reports whether the shard may store such keys.
func (s *Shard) Shedding() bool { return s.state.Descent.GetShedFrom() != nil }

// ShedDue reports whether it may also delete them. It waits until it has all that the other region wrote before it divided.
func (s *Shard) ShedDue() bool {
	a := s.ShardState()
	return s.Shedding() && a.Readable() && a.Inbox.Head().ShardCount >= a.ShardCount
}

// shedStep ends by having the logs and the files purged, since another shard may delete one of those tenants (purge_logs.go).
func (l *logStore) shedStep(c *change) {
	if c.descent.GetShedFrom() == nil {
		return
	}
	d := c.editDescent()
	for seeks := 0; seeks < shedSeeks && d.ShedFrom != nil && c.err == nil; seeks++ {
		d.ShedFrom = c.shedAt(d.ShedFrom)
	}
	if d.ShedFrom == nil {
		d.ShedThrough = c.logEnds()
		l.purgeLogsLater(c)
	}
}

// shedProgress answers a deletion's query that names no tenant. It is about all those that are in the shard's relatives.
func (r *reading) shedProgress() *pb.Response {
	state := &shardpb.State{}
	r.load(r.stateKey(), state)
	purged, through := logEndsOf(state.LogsPurged.GetThrough()), logEndsOf(state.Descent.GetShedThrough())
	if len(state.LogPurges) == 0 { // A re-seed may have left the logs shorter.
		through = logEnds{min(through.east, purged.east), min(through.west, purged.west)}
	}
	progress := &pb.DeletionProgress{Condemned: true, Deleted: true, EastOffset: through.east, WestOffset: through.west}
	if state.Descent.GetShedFrom() != nil || state.Descent.GetShedThrough() == nil || !purged.reach(through) {
		progress.Obstacle = fmt.Sprintf("shard %d has yet to drop what it had from before a split", r.shard.ID)
	}
	return &pb.Response{Body: &pb.Response_DeletionProgress{DeletionProgress: progress}}
}

// shedAt deals with the first key from a portable one on, and returns where to go on from, or nil at the end.
func (c *change) shedAt(from []byte) (next []byte) {
	t := tableOf(from)
	key, value := c.firstToShed(from)
	switch {
	case key == nil && t == schema.Last:
		return nil
	case key == nil:
		return []byte{byte(t + 1)}
	}
	end := append(bytes.Clone(key), 0)
	if t.ByTenant() {
		tenant, _, _ := bytes.Cut(c.rest(key), []byte{0})
		_, end = c.ofTenant(t, string(tenant))
	}
	switch {
	case !c.isForeignKey(t, c.rest(key), value):
	case t.ByTenant():
		c.deleteRange(key, end)
	default:
		c.delete(key)
	}
	return c.portable(end)
}

// firstToShed returns the table's first key from a portable one on, or nil.
func (c *change) firstToShed(from []byte) (first, itsValue []byte) {
	t := tableOf(from)
	if !namesTenants(t) {
		return nil, nil
	}
	_, end := c.table(t)
	c.check(storage.ScanPastDamage(c.from, c.local(from), end, func(key, value []byte, damage *engine.Damage) bool {
		if damage != nil && t == schema.Namesakes {
			c.check(damage) // Only the value says whose it is.
		}
		first, itsValue = bytes.Clone(key), bytes.Clone(value)
		return false
	}))
	return first, itsValue
}
