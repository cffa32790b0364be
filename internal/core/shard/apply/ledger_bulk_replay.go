package apply

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A bulk replay goes through the ledger in steps, each a command that names only where to go on from. Every open item
// is judged at its turn by resolver.replay, just as if it had been asked for by its id, and never by force. So a step
// is safe to repeat, and the shard keeps nothing between two. The directory's leader does (failover/replay.go).

// These bound a step, beside its count of open items. It may pass the bytes by those of one item.
const (
	ItemsScannedPerStep = 1024
	replayStepBytes     = 1 << 20
)

func (rs *resolver) replayStep(c *Change, r *shardpb.ReplayClean) Result {
	if c.holes != nil { // it judges conflicts by records that may lie in holes
		c.stopReplay(c.ShardState.Outbox.End)
		return Result{}
	}
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	made := rs.ReplayClean(c, r)
	made.Open = c.OpenItems(r.Step.GetTenant())
	made.ExactTerm, made.StrandedComplete = c.ShardState.Term, c.ShardState.LedgerComplete()
	answer := Result{Response: &pb.Response{Body: &pb.Response_ReplayedStep{ReplayedStep: made}}}
	// If the other region takes the next step, its count of open items must show what was closed here.
	lastHere := made.Next == nil || c.goesElsewhere(made)
	if r.MayAwaitDelivery && (r.Step.GetAwaitDelivery() || lastHere) {
		answer.Offset = c.ShardState.Outbox.End
	}
	return answer
}

// goesElsewhere reports whether the other region owns the tenant that a step has reached.
func (c *Change) goesElsewhere(made *pb.ReplayedStep) bool {
	return made.OwnerOf != "" && c.authority(made.OwnerOf).Owner != c.Here
}

// ReplayClean stops before an open item of a tenant that the other region owns. The next step goes there.
func (rs *resolver) ReplayClean(c *Change, r *shardpb.ReplayClean) *pb.ReplayedStep {
	made := &pb.ReplayedStep{OwnerOf: strings.Clone(r.Step.GetOwnerOf())}
	replay := &shardpb.Resolve{Request: &pb.ResolveRequest{}, Actor: r.Actor, Order: r.Step.GetOrder()}
	names, next := c.itemsOfStep(r)
	c.BeginMemo()
	defer c.EndMemo()
	// Every replica must stop at the same item. So this counts nothing that depends on a cache, or on an undo.
	itemBytes, mayHaveRead := 0, uint64(0)
	for i, name := range names {
		if i%ItemsPrefetched == 0 {
			c.prefetchRecordsOf(names[i:min(i+ItemsPrefetched, len(names))])
		}
		c.LedgerMemo.NextItem()
		item := &shardpb.Item{}
		if !c.Load(c.Item(name), item) || c.Err != nil || c.beingDeleted(TenantOfItem(name)) || c.isDoomed(item) {
			continue
		}
		if item.State == ledger.Open {
			made.OwnerOf = TenantOfItem(name)
		}
		elsewhere := item.State == ledger.Open && c.goesElsewhere(made)
		if elsewhere || itemBytes >= replayStepBytes || mayHaveRead >= limits.OverwrittenBytes {
			next = name
			break
		}
		charged, recordBytes := c.Charged, c.RecordBytes
		c.LedgerMemo.NoteReplaying(name, item)
		rs.replayIfClean(c, item, replay, made)
		itemBytes += c.Charged - charged
		itemBytes += item.SizeVT() // with the parts that the replay has loaded
		if c.BeforeThirdRelease {
			mayHaveRead += uint64(len(item.Write.Ops)) * c.current(item.Write.Tenant).Largest
		} else {
			mayHaveRead += uint64(c.RecordBytes - recordBytes)
		}
	}
	made.Next = next
	return made
}

// replayIfClean adds a write to a step's counts, and also one that an earlier attempt at the step has replayed.
func (rs *resolver) replayIfClean(c *Change, item *shardpb.Item, replay *shardpb.Resolve, made *pb.ReplayedStep) {
	if item.State != ledger.Open {
		if item.Order == replay.Order && item.State == ledger.Replayed {
			made.Replayed++
		}
		return
	}
	tenant := item.Write.Tenant
	seq := c.current(tenant).Seq
	c.MetHidden = false
	refusal := rs.replay(c, item, replay)
	switch {
	case refusal != nil:
		made.Conflicting++
	case ledger.IsCreation(item) || c.current(tenant).Seq > seq: // or else its client had made it again
		made.Replayed++
	}
}

// itemsOfStep names the items that are open, or that the step's order has replayed, and the one after those, if any.
func (c *Change) itemsOfStep(r *shardpb.ReplayClean) (names [][]byte, next []byte) {
	first, end := c.LedgerOf(r.Step.GetTenant())
	start := slices.MaxFunc([][]byte{first, c.Item(r.Step.GetFrom())}, bytes.Compare)
	work := Page{ItemsScannedPerStep, replayStepBytes}
	c.scanPrefetching(start, end, int(r.Items)+1, func(key, value []byte) bool {
		if len(names) == int(r.Items) || !work.Take(len(value)) {
			next = bytes.Clone(c.Rest(key))
			return false
		}
		var outline shardpb.ItemOutline
		c.Check(outline.UnmarshalVTUnsafe(value))
		if outline.State == ledger.Open || outline.Order != 0 && outline.Order == r.Step.GetOrder() {
			names = append(names, bytes.Clone(c.Rest(key)))
		}
		return c.Err == nil
	})
	return names, next
}

func TenantOfItem(name []byte) string {
	tenant, _, _ := bytes.Cut(name, []byte{0})
	return string(tenant)
}

// OpenItems counts those of a tenant, or of the shard if the name is empty.
func (c *Change) OpenItems(tenant string) uint64 {
	if tenant == "" {
		return c.State.StrandedOpen
	}
	return c.WatchOf(tenant).Open
}
