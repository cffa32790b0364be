package history

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A takeover goes on counting the items that a deletion has erased from the ledger. The logs say exactly which writes
// those are, unless they have been trimmed or a re-seed has filed writes apart from them.

// shortfall bounds how many of the items that the takeovers count may have gone with deleted tenants.
type shortfall struct{ leastWrites, mostWrites, mostCreations int }

func (s shortfall) allows(writes, creations int) bool {
	return s.leastWrites <= writes && writes <= s.mostWrites && 0 <= creations && creations <= s.mostCreations
}

func (c *checker) shortfall() (s shortfall) {
	ordered := map[string]bool{}
	for _, call := range c.calls {
		if order := call.Request.GetDeleteTenant(); order != nil && !call.NotApplied() {
			ordered[order.Tenant] = true
		}
	}
	for name := range ordered {
		entries, whole := c.logsOf(name)
		writes, creations := countErased(entries, name)
		s.leastWrites += writes
		if !whole { // No takeover strands a request twice.
			writes, creations = c.countSent(name)
			writes *= c.Takeovers
			creations *= c.Takeovers
		}
		s.mostWrites += writes
		s.mostCreations += creations
	}
	return s
}

// logsOf returns both final logs of a name's shard, and whether they have every entry that was ever stranded.
func (c *checker) logsOf(name string) (entries []*pb.LogEntry, whole bool) {
	whole = !c.disksLostSince(0)
	for _, origin := range regions {
		log := c.mergedLog(logName{origin, pb.ShardOf(name, max(c.final[0].shards, 1))})
		whole = whole && len(log) > 0 && log[len(log)-1].Offset == uint64(len(log))
		entries = append(entries, log...)
	}
	return entries, whole && !slices.ContainsFunc(entries, func(e *pb.LogEntry) bool { return e.Kind == "salvage" })
}

// countErased counts a name's stranded writes that are erased, and its stranded creations, which do not say.
func countErased(entries []*pb.LogEntry, name string) (writes, creations int) {
	isNamed := func(t *pb.Tenant) bool { return t.Name == name }
	for _, e := range entries {
		switch {
		case e.Stranded && e.Erased && e.Tenant == name:
			writes++
		case e.Stranded && e.Kind == "creation" && slices.ContainsFunc(e.Tenants, isNamed):
			creations++
		}
	}
	return writes, creations
}

func (c *checker) countSent(name string) (writes, creations int) {
	for _, call := range c.calls {
		switch {
		case call.NotApplied():
		case call.Request.GetCommit().GetTenant() == name:
			writes++
		case call.Request.GetCreateTenant().GetTenant() == name:
			creations++
		}
	}
	return writes, creations
}
