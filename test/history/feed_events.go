package history

import (
	"maps"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These rules are of the feed as a source of events. They hold once a cluster's upgrade to 0.4.0 is finished, which a
// consumer can tell by a page whose lag is known.

// events is what those rules need to know of a consumer.
type events struct {
	// began is the call that gave the first cursor to a consumer with from=now.
	began *Call
	// partial has that consumer's tenants that have had writes, and no reset.
	partial map[string]bool
	// whole has each tenant's seq at the last page that was caught up, unless a tenant has been left out since.
	whole   map[string]uint64
	wholeAt *Call
	// announced is how many records each tenant's last reset was said to have, for an archive.
	announced map[string]uint64
}

// judged returns a tenant whose writes are all known, if nothing that was shown since a call can have been undone.
func (c *consumer) judged(name string, since *Call) *tenant {
	if t := c.tenants[name]; t != nil && !c.reused[name] && !c.mayBeUndone(since) {
		return t
	}
	return nil
}

// checkEvent takes an item before it is applied.
func (c *consumer) checkEvent(call *Call, item *pb.Change) {
	switch item.Kind {
	case pb.ChangeWrite:
		c.checkAuthor(call, item)
		c.checkFirstWrite(call, item)
		if want, said := c.announced[item.Tenant]; said && uint64(len(c.replica[item.Tenant].Records)) != want {
			c.violate(ruleFeed, "a reset has not as many records as it said", call, item)
		}
	case pb.ChangeReset:
		c.checkResetIsDue(call, item)
	}
	if item.Kind == pb.ChangeWrite || item.Kind == pb.ChangeDeleted {
		delete(c.announced, item.Tenant)
	}
	if item.Kind == pb.ChangeReset || item.Kind == pb.ChangeDeleted {
		delete(c.partial, item.Tenant)
	}
	if item.Kind == pb.ChangeReset && c.q.ForArchive {
		c.announced[item.Tenant] = item.Tenants[0].Records
	}
}

func (c *consumer) checkAuthor(call *Call, item *pb.Change) {
	t := c.judged(item.Tenant, call)
	if t == nil {
		return
	}
	if w := t.trunk.write(item.Seq); w != nil && w.sent > c.safeSince && (item.By == "" || item.UnixMs == 0) {
		c.violate(ruleFeedEvents, "a write has no author or no date", call, item)
	}
	isItem := func(filed *pb.StrandedWrite) bool { return filed.Id == item.ReplayOf }
	if item.ReplayOf != "" && !slices.ContainsFunc(t.ledger, isItem) && !slices.ContainsFunc(t.requests, isItem) {
		c.violate(ruleFeedEvents, "a write replays an item that its tenant's ledger lacks", call, item)
	}
}

// checkFirstWrite begins a tenant for a consumer with from=now.
func (c *consumer) checkFirstWrite(call *Call, item *pb.Change) {
	if c.began == nil || c.replica[item.Tenant] != nil {
		return
	}
	c.replica[item.Tenant] = &ReplicaTenant{Seq: item.Seq - 1, Records: map[string]string{}}
	c.partial[item.Tenant] = true
	if t := c.judged(item.Tenant, c.began); t != nil && item.Seq > 1 {
		if before := t.trunk.write(item.Seq - 1); before != nil && before.sent > c.began.End {
			c.violate(ruleFeedEvents, "from=now left out a later write", c.began, call, before)
		}
	}
}

func (c *consumer) checkResetIsDue(call *Call, item *pb.Change) {
	seq, had := c.whole[item.Tenant]
	switch {
	case !had || c.judged(item.Tenant, c.wholeAt) == nil:
	case item.Seq <= seq:
		c.violate(ruleFeedEvents, "a tenant that had not changed was given a reset", c.wholeAt, call, item)
	case call.Request.GetChanges().FailOnGap:
		c.violate(ruleFeedEvents, "gap=fail gave a reset", c.wholeAt, call, item)
	}
}

// checkPage takes one whose items have been applied.
func (c *consumer) checkPage(call *Call) {
	page := call.Response.GetChanges()
	if len(page.Damaged) > 0 {
		c.whole = nil
	}
	if !pb.LagKnown(page.LagSeconds) {
		return
	}
	c.checkLag(call, call.Start-time.Duration(page.LagSeconds*float64(time.Second)))
	if page.CaughtUp {
		c.whole, c.wholeAt = map[string]uint64{}, call
		for name, t := range c.replica {
			c.whole[name] = t.Seq
		}
	}
}

// checkLag demands every surviving write that was acknowledged by some time.
func (c *consumer) checkLag(call *Call, through time.Duration) {
	for _, name := range slices.Sorted(maps.Keys(c.tenants)) {
		t, has := c.judged(name, call), c.replica[name]
		// The archive keeps a time of its own for a tenant that a page names as left out.
		leftOut := c.q.ForArchive && slices.Contains(call.Response.GetChanges().Damaged, name)
		if t == nil || !c.follows(name) || has == nil || leftOut {
			continue
		}
		if next := t.trunk.write(has.Seq + 1); next != nil && len(next.acks) > 0 && next.acks[0].End < through {
			c.violate(ruleFeedEvents, "a page understates its lag", call, next)
		}
	}
}

// endsAsItMay reports whether a consumer with from=now may lack a tenant's earlier records, or all of it.
func (c *consumer) endsAsItMay(name string, has, wanted *ReplicaTenant) bool {
	switch t := c.tenants[name]; {
	case c.began == nil || wanted == nil:
		return false
	case has != nil:
		return c.partial[name] && has.Seq == wanted.Seq
	case t == nil || c.reused[name] || wanted.Seq == 0:
		return true
	default:
		last := t.trunk.write(wanted.Seq)
		return last == nil || last.sent <= c.began.End
	}
}
