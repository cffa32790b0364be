package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A step takes at most indexStepRecords, which is about a millisecond's work. That is as much as IndexStepCost entries of a
// backlog, by which admission paces it.
const indexStepRecords, IndexStepCost = 512, 128

// BuildingDue reports whether an index may have a step to take (apply/indexes_steps.go). No build takes the room that
// the disks keep for small tenants' writes.
func (s *Shard) BuildingDue() bool {
	hasSteps := s.state.IndexFrom != nil || apply.BuildsAreSafe(s.state, s.KnownDelivered())
	if !hasSteps || !s.ShardState().Writable() {
		return false
	}
	space := s.Space()
	needed := max(space.Kept, replica.DiskCopies*apply.IndexStepBytes)
	return !space.Full && space.Room.Writes >= needed && !s.awaitsRepair()
}

// ClearingDue reports whether a dropped index may have rows left. Those go even from a full disk, as deleted records
// do.
func (s *Shard) ClearingDue() bool {
	if s.state.ClearFrom == nil || s.state.IndexFrom == nil || !s.ShardState().Writable() {
		return false
	}
	space := s.Space()
	return !space.Exhausted && space.Room.Deletes >= 0
}

// SettlingDue reports whether there may be decisions to settle now (apply/indexes_decisions.go).
func (s *Shard) SettlingDue() bool {
	return s.state.SettleFrom != nil && s.ShardState().Writable() && s.ShardState().LedgerComplete()
}

// awaitsRepair reports whether some record is damaged, and is neither repaired nor written off yet.
func (s *Shard) awaitsRepair() bool {
	return slices.ContainsFunc(s.Group.LostValues(), func(d *engine.Damage) bool {
		_, _, isRecord := s.keys.RecordOf(d)
		_, writtenOff := s.Group.LostValue(d.Key)
		return isRecord && !writtenOff
	})
}

// IndexStep is like UndoStep, for as long as BuildingDue. It may clear an index too.
func (s *Shard) IndexStep(records uint32) *shardpb.Command {
	step := &shardpb.Command_IndexStep{IndexStep: s.indexStep(records)}
	return &shardpb.Command{Body: step, LostDictionaries: s.lostDictionaries(anyTenant)}
}

// ClearStep is the same, for as long as ClearingDue.
func (s *Shard) ClearStep(records uint32) *shardpb.Command {
	command := s.IndexStep(records)
	command.GetIndexStep().OnlyClears = true
	return command
}

// SettleStep is the same, for as long as SettlingDue.
func (s *Shard) SettleStep(uint32) *shardpb.Command {
	command := s.IndexStep(firstStepRecords)
	command.GetIndexStep().Settles = true
	return command
}

// firstStepRecords are taken as an index is defined or dropped.
const firstStepRecords = 32

// SetIndex returns the command for a request that defines or drops an index.
func (s *Shard) SetIndex(request *pb.Request, linkCut bool) *shardpb.Command {
	set := &shardpb.SetIndex{Tenant: request.Tenant(), Request: s.indexRequest(request, linkCut)}
	if set.Request == nil {
		asked := apply.IndexRequestOf(request).Asked[0]
		set.Name, set.Definition, set.Step = asked.Name, asked.Definition, s.indexStep(firstStepRecords)
	}
	body := &shardpb.Command_SetIndex{SetIndex: set}
	return &shardpb.Command{Body: body, LostDictionaries: s.lostDictionaries(set.Tenant)}
}

// WithIndexes adds the indexes that a request names to the command that creates its tenant, if the level allows.
func (s *Shard) WithIndexes(creation *shardpb.Command, request *pb.Request, linkCut bool) *shardpb.Command {
	if indexes := s.indexRequest(request, linkCut); indexes != nil {
		creation.GetCreate().Indexes = indexes
		creation.LostDictionaries = s.lostDictionaries(request.Tenant())
	}
	return creation
}

// indexRequest returns nil if the request asks nothing of indexes, or the level is too low.
func (s *Shard) indexRequest(request *pb.Request, linkCut bool) *shardpb.IndexRequest {
	r := apply.IndexRequestOf(request)
	if r == nil || s.Level() < release.IndexRequests {
		return nil
	}
	r.LinkCut, r.Step = linkCut, s.indexStep(firstStepRecords)
	r.Step.Awaited = true
	return r
}

func (s *Shard) indexStep(records uint32) *shardpb.IndexStep {
	step := &shardpb.IndexStep{Records: min(cmp.Or(records, indexStepRecords), indexStepRecords)}
	for _, d := range s.Group.LostValues() {
		if tenant, key, isRecord := s.keys.RecordOf(d); isRecord {
			step.LostRecords = append(step.LostRecords, tenant+"\x00"+key)
		}
	}
	return step
}

// ItemOpenings changes whenever this replica's ledger may have got an open item. Readers see the item by then.
func (s *Shard) ItemOpenings() uint64 { return s.itemOpenings }

// Expire returns the command that deletes the records of some rows, if they are due at a time. It leaves out any that is
// damaged and may yet be repaired.
func (s *Shard) Expire(tenant string, rows []*shardpb.IndexRow, unixSeconds int64) *shardpb.Command {
	deletes := &pb.CommitRequest{Tenant: tenant}
	expire := &shardpb.Expire{Tenant: tenant, UnixSeconds: unixSeconds}
	for _, row := range rows {
		key := string(index.RecordOf(row.Key, row.Value))
		if d, writtenOff := s.Group.LostValue(s.keys.Record(tenant, key)); d == nil || writtenOff {
			deletes.Ops = append(deletes.Ops, &pb.Op{Key: key})
			expire.Rows = append(expire.Rows, row)
		}
	}
	lost, _ := s.lostRecords(deletes) // It refuses only those that were left out.
	return &shardpb.Command{
		Body: &shardpb.Command_Expire{Expire: expire},
		Lost: lost, MayRecount: s.mayRecount(tenant, lost), LostDictionaries: s.lostDictionaries(tenant),
	}
}
