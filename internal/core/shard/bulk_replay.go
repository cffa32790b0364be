package shard

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A bulk replay goes through the ledger in steps, each a command that names only where to go on from. Every open item
// is judged at its turn by resolver.replay, just as if it had been asked for by its id, and never by force. So a step
// is safe to repeat, and the shard keeps nothing between two. The directory's leader does (failover/replay.go).

// These bound a step, beside its count of open items. It may pass the bytes by those of one item.
const (
	itemsScannedPerStep = 1024
	replayStepBytes     = 1 << 20
)

// HasLostValues reports whether a step might meet a value that no replica within reach can read.
func (s *Shard) HasLostValues() bool { return s.group.HasLostValues() }

func (rs *resolver) replayStep(c *change, r *shardpb.ReplayClean) Result {
	if c.holes != nil { // it judges conflicts by records that may lie in holes
		c.stopReplay(c.shardState.Outbox.End)
		return Result{}
	}
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	made := rs.replayClean(c, r)
	made.Open = c.openItems(r.Step.GetTenant())
	made.ExactTerm, made.StrandedComplete = c.shardState.Term, c.shardState.LedgerComplete()
	answer := Result{Response: &pb.Response{Body: &pb.Response_ReplayedStep{ReplayedStep: made}}}
	// If the other region takes the next step, its count of open items must show what was closed here.
	lastHere := made.Next == nil || c.goesElsewhere(made)
	if r.MayAwaitDelivery && (r.Step.GetAwaitDelivery() || lastHere) {
		answer.Offset = c.shardState.Outbox.End
	}
	return answer
}

// goesElsewhere reports whether the other region owns the tenant that a step has reached.
func (c *change) goesElsewhere(made *pb.ReplayedStep) bool {
	return made.OwnerOf != "" && c.authority(made.OwnerOf).owner != c.here
}

// replayClean stops before an open item of a tenant that the other region owns. The next step goes there.
func (rs *resolver) replayClean(c *change, r *shardpb.ReplayClean) *pb.ReplayedStep {
	made := &pb.ReplayedStep{OwnerOf: strings.Clone(r.Step.GetOwnerOf())}
	replay := &shardpb.Resolve{Request: &pb.ResolveRequest{}, Actor: r.Actor, Order: r.Step.GetOrder()}
	names, next := c.itemsOfStep(r)
	c.memo = newMemo()
	defer func() { c.memo = nil }()
	// Every replica must stop at the same item. So this counts nothing that depends on a cache, or on an undo.
	itemBytes, mayHaveRead := 0, uint64(0)
	for _, name := range names {
		item := &shardpb.Item{}
		if !c.load(c.item(name), item) || c.err != nil || c.beingDeleted(tenantOfItem(name)) || c.isDoomed(item) {
			continue
		}
		if item.State == open {
			made.OwnerOf = tenantOfItem(name)
		}
		elsewhere := item.State == open && c.goesElsewhere(made)
		if elsewhere || itemBytes >= replayStepBytes || mayHaveRead >= limits.OverwrittenBytes {
			next = name
			break
		}
		charged := c.charged
		rs.replayIfClean(c, item, replay, made)
		itemBytes += c.charged - charged
		itemBytes += item.SizeVT() // with the parts that the replay has loaded
		mayHaveRead += uint64(len(item.Write.Ops)) * c.current(item.Write.Tenant).largest
	}
	made.Next = next
	return made
}

// replayIfClean adds a write to a step's counts, and also one that an earlier attempt at the step has replayed.
func (rs *resolver) replayIfClean(c *change, item *shardpb.Item, replay *shardpb.Resolve, made *pb.ReplayedStep) {
	if item.State != open {
		if item.Order == replay.Order && item.State == replayed {
			made.Replayed++
		}
		return
	}
	tenant := item.Write.Tenant
	seq := c.current(tenant).seq
	c.metHidden = false
	refusal := rs.replay(c, item, replay)
	switch {
	case refusal != nil:
		made.Conflicting++
	case isCreation(item) || c.current(tenant).seq > seq: // or else its client had made it again
		made.Replayed++
	}
}

// itemsOfStep names the items that are open, or that the step's order has replayed, and the one after those, if any.
func (s *source) itemsOfStep(r *shardpb.ReplayClean) (names [][]byte, next []byte) {
	first, end := s.ledgerOf(r.Step.GetTenant())
	start := slices.MaxFunc([][]byte{first, s.item(r.Step.GetFrom())}, bytes.Compare)
	work := page{itemsScannedPerStep, replayStepBytes}
	s.scan(start, end, func(key, value []byte) bool {
		if len(names) == int(r.Items) || !work.take(len(value)) {
			next = bytes.Clone(s.rest(key))
			return false
		}
		var outline shardpb.ItemOutline
		s.check(outline.UnmarshalVTUnsafe(value))
		if outline.State == open || outline.Order != 0 && outline.Order == r.Step.GetOrder() {
			names = append(names, bytes.Clone(s.rest(key)))
		}
		return s.err == nil
	})
	return names, next
}

func tenantOfItem(name []byte) string {
	tenant, _, _ := bytes.Cut(name, []byte{0})
	return string(tenant)
}

// openItems counts those of a tenant, or of the shard if the name is empty.
func (c *change) openItems(tenant string) uint64 {
	if tenant == "" {
		return c.state.StrandedOpen
	}
	return c.watchOf(tenant).Open
}
