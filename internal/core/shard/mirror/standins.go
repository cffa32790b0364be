package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// standInPause lies between two passes through a shard's records. A search for a lost one reads every replica's Raft log.
	standInPause = time.Minute
	// mostNamedStandIns bounds a shard's alarms.
	mostNamedStandIns = 10
	// mostSetAside bounds one proposal.
	mostSetAside = 1024
)

// standIns is how the leader of a re-seeded shard replaces its stand-ins, once some replica has their records. See shard/reads/damage_stand_ins.go.
type standIns struct {
	restoring   bool // a step is under way
	passEndedAt machine.Instant
	pass        standInPass
	// oldBankSpent says that the last pass ended while another re-seed waited, and found that the old bank has nothing that is lacking.
	oldBankSpent bool
	// hasAllItems says that the last whole pass found the ledger to lack nothing.
	hasAllItems bool
	// unrestored describes some records that the last whole pass did not find.
	unrestored []string
}

// standInPass is one pass through the records that one snapshot has brought.
type standInPass struct {
	snapshot uint64
	cursor   []byte
	anyLeft  bool
	// mayLackItems says that an item of the ledger was lacking, or that something could not be read.
	mayLackItems bool
	// inDoubt says that some value was found, or may yet be.
	inDoubt bool
	// partial says that it has passed over damage, which may be a stand-in.
	partial    bool
	unrestored []string
}

// restoreStandIns takes the next step of a pass, if the shard may have stand-ins.
func (s *stream) restoreStandIns() {
	state, pause := s.shard.State(), standInPause
	holdsUpAReseed := state.OldBankKept && s.needsSeed()
	if holdsUpAReseed {
		pause = seedTimeout
	} else {
		s.oldBankSpent = false
	}
	switch {
	case s.restoring:
		return
	case !state.MayHaveStandIns || !state.ShardState.Readable() && !holdsUpAReseed || state.Snapshot != s.pass.snapshot:
		s.standIns = standIns{pass: standInPass{snapshot: state.Snapshot}}
		return
	case s.passEndedAt != 0 && s.m.Now().Sub(s.passEndedAt) < pause:
		return
	}
	var lost []*shardpb.LostValue
	var seenAll bool
	cursor := s.pass.cursor
	s.restoring = true
	s.mirror.readers.read(func() { lost, cursor, seenAll = s.shard.StandIns(cursor) }, func() {
		s.pass.cursor, s.pass.anyLeft = cursor, s.pass.anyLeft || !seenAll || len(lost) > 0
		s.pass.mayLackItems = s.pass.mayLackItems || !seenAll || slices.ContainsFunc(lost, apply.IsItem)
		s.pass.partial = s.pass.partial || !seenAll
		s.pass.inDoubt = s.pass.inDoubt || !s.shard.Status().Ready
		if len(lost) == 0 || s.ended {
			s.endRestoreStep(&shardpb.Restore{})
			return
		}
		s.shard.Seek(lost, func(found [][]byte, conclusive bool) {
			restore := &shardpb.Restore{}
			for i, value := range found {
				if value != nil {
					restore.Keys, restore.Values = append(restore.Keys, lost[i].Key), append(restore.Values, value)
				} else if len(s.pass.unrestored) < mostNamedStandIns {
					s.pass.unrestored = append(s.pass.unrestored, s.shard.DescribeLost(lost[i]))
				}
			}
			s.pass.inDoubt = s.pass.inDoubt || !conclusive || len(restore.Keys) > 0
			s.endRestoreStep(restore)
		})
	})
}

// endRestoreStep proposes what a step has found. Only a whole pass that met no stand-in ends the passes, so a proposal may fail.
func (s *stream) endRestoreStep(restore *shardpb.Restore) {
	noneLeft := s.pass.cursor == nil && !s.pass.anyLeft // which an empty proposal says, if the shard was never re-seeded
	if pass := s.pass; pass.cursor == nil {
		if noneLeft {
			restore.NoneLeftOf = pass.snapshot
		} else if !pass.inDoubt && !pass.partial && s.shard.OldBankHoldsUpAPurge() {
			restore.OldBankSpentOf = &pass.snapshot
		}
		s.oldBankSpent, s.hasAllItems = !pass.inDoubt && s.needsSeed(), !pass.mayLackItems
		s.unrestored, s.passEndedAt, s.pass = pass.unrestored, s.m.Now(), standInPass{snapshot: pass.snapshot}
	}
	if s.restoring = !s.ended && (noneLeft || restore.SizeVT() > 0); s.restoring {
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Restore{Restore: restore}}, func(shard.Result) { s.restoring = false })
	}
}

// setItemsAside proposes that for the items of the ledger that have been written off, and reports whether there were any. See shard/damage_items.go.
func (s *stream) setItemsAside() bool {
	if s.shard.ShardState().Phase > ownership.Phase_PHASE_UNDOING {
		return false
	}
	var fresh []*shardpb.LostValue
	var still map[string]bool
	for _, item := range s.shard.LostItems() {
		if still == nil {
			still = map[string]bool{}
		}
		if key := string(item.Key); s.itemsSetAside[key] {
			still[key] = true
		} else if len(fresh) < mostSetAside {
			fresh = append(fresh, item)
		}
	}
	if len(still) < len(s.itemsSetAside) {
		s.passEndedAt = 0 // One has been repaired, so the next pass will find it.
	}
	if s.itemsSetAside = still; len(fresh) == 0 {
		return false
	}
	s.tending = true
	s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_SetAside{SetAside: &shardpb.SetAside{Items: fresh}}}, func(r shard.Result) {
		if s.tending = false; r.Response != nil {
			return
		}
		for _, item := range fresh {
			still[string(item.Key)] = true
		}
		if slices.ContainsFunc(fresh, apply.IsItem) {
			s.hasAllItems, s.pass.mayLackItems = false, true
		}
	})
	return true
}

// mayLackItems reports whether an item of the ledger may be set aside, or a re-seed may have gone without one that has not come since.
func (s *stream) mayLackItems() bool {
	state := s.shard.State()
	return state.MayHaveStandIns && (!s.hasAllItems || state.Snapshot != s.pass.snapshot)
}

func (s *stream) standInAlarms() (alarms []string) {
	since := "came with a re-seed, and "
	if state := s.shard.State(); state.ItemsSetAside && !state.OldBankKept {
		since = ""
	}
	for _, record := range s.unrestored {
		alarms = append(alarms, alarm.DamageUnrepaired.Sayf("damage to %s %scannot be repaired from any replica within reach", record, since))
	}
	return alarms
}
