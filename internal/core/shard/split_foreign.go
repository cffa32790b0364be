package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant is foreign if a split has left it in another shard. Both logs may have its entries from before that, and
// the other region sends more of them until it has sent all that it wrote before it divided. Such an entry keeps its
// place, and has no effect: it is not enacted, retracted, filed or shown.

func (s *source) isForeign(tenant string) bool { return !holds(s.descent, tenant) }

// isForeignName takes anything that begins with a tenant and a zero.
func (s *source) isForeignName(name []byte) bool {
	tenant, _, _ := bytes.Cut(name, []byte{0})
	return s.isForeign(string(tenant))
}

func (s *source) isForeignItem(item *shardpb.Item) bool { return s.isForeign(item.Write.GetTenant()) }

// isForeignKey reports whether a key is known to be of a foreign tenant. The value may be nil.
func (s *source) isForeignKey(t schema.Table, rest, value []byte) bool {
	const hashBytes, placeBytes = len(keyHash{}), 1 + 8
	switch {
	case t.ByTenant():
		return s.isForeignName(rest)
	case t == schema.FiledDeletes:
		return s.isForeignName(rest[hashBytes:])
	case t == schema.RescuedOps:
		return s.isForeignName(rest[hashBytes+placeBytes:])
	case t == schema.Lacking:
		return s.isForeignKey(tableOf(rest), rest[1:], nil)
	case t == schema.Namesakes:
		var namesakes shardpb.Namesakes
		s.check(namesakes.UnmarshalVTUnsafe(value))
		return slices.ContainsFunc(namesakes.Items, s.isForeignName)
	default:
		return false
	}
}

// namesTenants reports whether isForeignKey can tell whose a table's keys are.
func namesTenants(t schema.Table) bool {
	return t.ByTenant() || slices.Contains([]schema.Table{schema.FiledDeletes, schema.RescuedOps, schema.Lacking, schema.Namesakes}, t)
}

// withoutLeftovers keeps a scan from seeing the keys that are yet to be shed.
func (s *source) withoutLeftovers(visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		return s.isForeignKey(s.tableOf(key), s.rest(key), value) || visit(key, value)
	}
}

// isForeignEntry reports whether an entry concerns only one tenant, and that is foreign.
func (s *source) isForeignEntry(e *shardpb.Entry) bool {
	if e.Kind == shardpb.Kind_KIND_CREATION && len(e.Handovers) > 0 {
		return s.isForeign(e.Handovers[0].Tenant)
	}
	return s.isForeign(e.Tenant)
}

// ownPart returns an entry without all that it says of foreign tenants. It does not change the entry.
func (s *source) ownPart(e *shardpb.Entry) *shardpb.Entry {
	switch {
	case s.descent.GetLayout() == nil:
		return e
	case s.isForeignEntry(e):
		return &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART, UnixMs: e.UnixMs, Incarnation: e.Incarnation, Term: e.Term}
	case e.Kind == shardpb.Kind_KIND_WRITE:
		return e
	}
	own := e.CloneVT()
	own.Handovers = slices.DeleteFunc(own.Handovers, func(h *shardpb.Handover) bool { return s.isForeign(h.Tenant) })
	own.Settings = slices.DeleteFunc(own.Settings, func(x *shardpb.Setting) bool { return s.isForeign(x.Tenant) })
	own.Resolutions = slices.DeleteFunc(own.Resolutions, func(r *shardpb.Resolution) bool { return s.isForeignName(r.Item) })
	own.Rescued = slices.DeleteFunc(own.Rescued, s.isForeignItem)
	own.Decisions = slices.DeleteFunc(own.Decisions, s.isForeignItem)
	own.Deferred = slices.DeleteFunc(own.Deferred, s.isForeignItem)
	s.ownPartOfOrder(e, own)
	if own.Claims != nil {
		own.Claims.Kept = slices.DeleteFunc(own.Claims.Kept, s.isForeign)
	}
	for i, name := range slices.Backward(e.Emptied) {
		if !s.isForeignName(name) {
			continue
		}
		own.Emptied = slices.Delete(own.Emptied, i, i+1)
		if i < len(own.EmptiedItems) {
			own.EmptiedItems = slices.Delete(own.EmptiedItems, i, i+1)
		}
	}
	return own
}

// misdirected refuses a command that is for a foreign tenant, or from a peer shard that has been through other splits.
func (c *change) misdirected(command *shardpb.Command) *pb.Error {
	id, fromPeer := layoutOfSender(command)
	switch {
	case fromPeer && id != c.shardState.LayoutId:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "the peer shard has been through other splits")
	case fromPeer && c.descent.GetStaging() != nil:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "the shard is being sent its parent's keys")
	case c.descent.GetLayout() != nil && c.namesForeign(command):
		return errSplit(c.descent, "try again")
	default:
		return nil
	}
}

func layoutOfSender(command *shardpb.Command) (id uint64, fromPeer bool) {
	switch body := command.Body.(type) {
	case *shardpb.Command_Batch:
		return body.Batch.LayoutId, true
	case *shardpb.Command_Reconcile:
		return body.Reconcile.PeerShard.GetLayoutId(), true
	case *shardpb.Command_Seed:
		return body.Seed.LayoutId, true
	case *shardpb.Command_Salvage:
		return body.Salvage.LayoutId, true
	default:
		return 0, false
	}
}

func (c *change) namesForeign(command *shardpb.Command) bool {
	switch body := command.Body.(type) {
	case *shardpb.Command_Commit:
		return c.isForeign(body.Commit.Tenant)
	case *shardpb.Command_WithheldCommit:
		return c.isForeign(body.WithheldCommit)
	case *shardpb.Command_SetQuota:
		return c.isForeign(body.SetQuota.Request.GetTenant())
	case *shardpb.Command_Create:
		return c.isForeign(body.Create.Tenant)
	case *shardpb.Command_TenantDictionary:
		return c.isForeign(body.TenantDictionary.Tenant)
	case *shardpb.Command_Condemn:
		return c.isForeign(body.Condemn.GetTenant())
	case *shardpb.Command_PurgeStep:
		return c.isForeign(body.PurgeStep.Tenant)
	case *shardpb.Command_Move:
		return slices.ContainsFunc(body.Move.Tenants, c.isForeign)
	case *shardpb.Command_Resolve:
		tenant, _ := TenantOfStranded(body.Resolve.Request.GetId())
		return c.isForeign(tenant)
	case *shardpb.Command_ReplayClean:
		return c.isForeign(body.ReplayClean.Step.GetTenant()) || c.isForeign(body.ReplayClean.Step.GetOwnerOf())
	case *shardpb.Command_Rescue:
		r := body.Rescue
		return slices.ContainsFunc(slices.Concat(r.Items, r.Decisions, r.Deferred), c.isForeignItem)
	default:
		return false
	}
}

// kindElsewhere is what a log's readers are shown of a foreign entry.
const kindElsewhere = "elsewhere"

// missesChild refuses a reader of the log who follows no child that has some of the writes after its place.
func (r *reading) missesChild(q *pb.ReadLogRequest, log *ownership.Log) *pb.Error {
	count := r.view.ShardCount
	fromStart := q.Mark == "" && q.After == nil
	if len(r.descent.GetReleases()) == 0 || fromStart || q.ShardCount >= count {
		return nil
	}
	if log.SpanAt(logCursor(log, q)).ShardCount >= count {
		return nil
	}
	return errSplit(r.descent, "follow the log of each from your offset, and send how many shards you now follow as shard_count")
}
