package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/index"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A step takes at most indexStepRecords, which is about a millisecond's work. That is as much as IndexStepCost entries of a
// backlog, by which admission paces it.
const indexStepRecords, IndexStepCost = 512, 128

// IndexingDue reports whether an index may have a step to take (apply/indexes_steps.go). Steps wait for room on the disks,
// and for a damaged record to be repaired or written off.
func (s *Shard) IndexingDue() bool {
	if s.state.IndexFrom == nil || !s.ShardState().Writable() {
		return false
	}
	space := s.Space()
	return !space.Full && space.Room.Writes >= replica.DiskCopies*apply.IndexStepBytes &&
		!slices.ContainsFunc(s.Group.LostValues(), func(d *engine.Damage) bool {
			_, _, isRecord := s.keys.RecordOf(d)
			_, writtenOff := s.Group.LostValue(d.Key)
			return isRecord && !writtenOff
		})
}

// IndexStep is like UndoStep, for as long as IndexingDue.
func (s *Shard) IndexStep(records uint32) *shardpb.Command {
	step := &shardpb.Command_IndexStep{IndexStep: s.indexStep(records)}
	return &shardpb.Command{Body: step, LostDictionaries: s.lostDictionaries(anyTenant)}
}

// SetIndex returns the command that defines an index, or drops it if the definition is nil.
func (s *Shard) SetIndex(tenant, name string, definition *pb.IndexDefinition) *shardpb.Command {
	const firstStepRecords = 32
	set := &shardpb.SetIndex{Tenant: tenant, Name: name, Definition: definition, Step: s.indexStep(firstStepRecords)}
	return &shardpb.Command{Body: &shardpb.Command_SetIndex{SetIndex: set}, LostDictionaries: s.lostDictionaries(tenant)}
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
