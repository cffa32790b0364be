package apply

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Rehearsal runs the code that replays items, over a snapshot, and keeps the changes in memory (cache/trial.go). Whatever
// foretells a replay asks one, and so has no rules of its own: a summary, an item's conflict, and a leader's screening.
type Rehearsal struct {
	*Change
	Resolver *resolver
}

// OpenItem returns nil unless the ledger has the item, and it awaits a decision.
func (h *Rehearsal) OpenItem(name []byte) *shardpb.Item {
	h.giveWay()
	h.LedgerMemo.NextItem()
	item := &shardpb.Item{}
	if !h.Load(h.Item(name), item) || h.Err != nil || item.State != ledger.Open || h.isDoomed(item) {
		return nil
	}
	h.LedgerMemo.NoteReplaying(name, item)
	return item
}

// Replay makes an open item, or returns why it cannot.
func (h *Rehearsal) Replay(item *shardpb.Item, force bool) *pb.Error {
	h.MetHidden = false
	return h.Resolver.replay(h.Change, item, &shardpb.Resolve{Request: &pb.ResolveRequest{Force: force}})
}

// CanGoOn reports whether the rehearsal has read all that it needed so far, and has time and memory for another item.
func (h *Rehearsal) CanGoOn() bool {
	return h.Err == nil && h.Fetched < BytesReadPerPage && h.Trial.Bytes < h.Shard.TrialBytes
}

// IsSmall reports whether the rehearsal holds so little that every worker of the node may have one like it.
func (h *Rehearsal) IsSmall() bool {
	const smallInOne = 16
	return h.Trial.Bytes <= h.Shard.TrialBytes/smallInOne
}

// MostOperationsAhead bounds the operations of the open items that a page rehearses before its own.
const MostOperationsAhead = 10_000

// OperationsOf measures what it costs to judge or rehearse an item. One that changes no record counts too.
func OperationsOf[Op any](ops []Op) int { return max(1, len(ops)) }

// Obstacle is a lasting refusal of a replay, as a conflict. It is zero if there is none.
type Obstacle struct {
	Conflict pb.StrandedConflict
	Record   string
}

// ObstacleIn leaves out a refusal that will pass, and one that is about the tenant, which the verdict names.
func (c *Change) ObstacleIn(refusal *pb.Error, item *shardpb.Item) Obstacle {
	if refusal == nil || c.errOtherTenant(item) != nil || !c.current(item.Write.Tenant).Exists() {
		return Obstacle{}
	}
	switch refusal.Code {
	case pb.Code_CODE_QUOTA_EXCEEDED:
		return Obstacle{Conflict: rules.ConflictQuota}
	case pb.Code_CODE_PRECONDITION_FAILED, pb.Code_CODE_TOO_LARGE, pb.Code_CODE_CONFLICT:
		if len(refusal.Failed) > 0 {
			return Obstacle{Conflict: rules.ConflictGuard, Record: refusal.Failed[0].Key}
		}
		return Obstacle{Conflict: rules.ConflictGuard}
	default:
		return Obstacle{}
	}
}

// MayBecomeRefused spares plain writes the rehearsal of those before them.
func (c *Change) MayBecomeRefused(loaded *shardpb.Item) bool {
	w := loaded.Write
	t := c.current(w.Tenant)
	return w.Asked != nil || t.Indexes > 0 || t.Quota.OrDefault(c.DefaultMaxBytes) != 0
}

// OpenBetween names the open items from one name up to another, and counts their operations. It gives up, with a count
// above MostOperationsAhead, once they are more than a page could rehearse.
func (h *Rehearsal) OpenBetween(from, to []byte) (names [][]byte, operations int) {
	loaded := 0
	h.Scan(h.Item(from), h.Item(to), func(key, value []byte) bool {
		var outline shardpb.ItemOutline
		h.Check(outline.UnmarshalVTUnsafe(value))
		if h.Err != nil || outline.State != ledger.Open {
			return h.Err == nil
		}
		item, fetched := &shardpb.Item{Write: &shardpb.Entry{}}, h.Fetched
		h.Check(item.UnmarshalVTUnsafe(value))
		h.LoadOps(item)
		loaded += h.Fetched - fetched
		h.Fetched = fetched // The item's replay is charged for them.
		names = append(names, bytes.Clone(h.Rest(key)))
		operations += OperationsOf(item.Write.Ops)
		if loaded >= BytesReadPerPage {
			operations += MostOperationsAhead
		}
		return h.Err == nil && operations <= MostOperationsAhead
	})
	return names, operations
}

// DryReplay returns an item with what its replay would be told, and makes nothing. It returns neither unless the item
// is open.
func (h *Rehearsal) DryReplay(name []byte, force bool) (*shardpb.Item, *pb.Error) {
	item := h.OpenItem(name)
	if item == nil {
		return nil, nil
	}
	h.dry = true
	defer func() { h.dry = false }()
	return item, h.Replay(item, force)
}

// Explain returns the refusal of an item's unforced replay. If that advises force, and force would be refused too, it
// returns what force would be told.
func (h *Rehearsal) Explain(name []byte, refusal *pb.Error) *pb.Error {
	item := h.OpenItem(name)
	if item == nil || !h.Judge(item, h.Change).Conflict.AdvisesForce() {
		return refusal
	}
	item, forced := h.DryReplay(name, true)
	met := h.ObstacleIn(forced, item)
	if h.Err != nil || met.Conflict == rules.NoConflict {
		return refusal
	}
	if met.Conflict == rules.ConflictGuard {
		forced.Code = refusal.Code
	}
	return forced
}

// MayAdviseForce reports whether Explain could improve on the answer to a request.
func MayAdviseForce(r *pb.ResolveRequest, refusal *pb.Error) bool {
	return r != nil && !r.Force && refusal.GetCode() == pb.Code_CODE_PRECONDITION_FAILED && len(refusal.Failed) == 0
}
