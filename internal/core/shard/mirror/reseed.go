package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	seedTimeout = 10 * time.Second
	// setAsidePause is long, since each attempt fetches the whole snapshot.
	setAsidePause = time.Minute
	// A question is asked again once the survivor's node has answered none for a while, which is between these two. See ask.
	shortestSeedWait, longestSeedWait = 5 * time.Second, 5 * time.Minute
	// seekBytes of lost values are asked for at a time, so that a replica's answer fits in a message.
	seekBytes = 1 << 20
	// A shard takes room on the disk twice while its snapshot arrives. So a node stages snapshots for one
	// in stagedShare of its replicas at a time, or for leastStaged if that is more.
	stagedShare, leastStaged = 8, 2
)

// seeding is both ends of a re-seed. The shard that needs one drives it (seed_pull.go). It repeats
// a question that is not answered, and starts over if anything else goes wrong.
type seeding struct {
	// reseeding says that a question or a proposal is out. pull is set if those are for pieces of the snapshot.
	reseeding bool
	pull      *pull
	// salvagedIn is the term in which the salvage was handed over, while the shard waits for its turn to pull.
	salvagedIn uint64
	// soughtInVain has the values that either shard has lost, and that no replica has. A search may outlast the
	// survivor's snapshot, so the next attempt does not repeat it.
	soughtInVain map[lostValue]bool
	// repaired is the node's count of repairs when those searches began. A later repair may have brought one of the values.
	repaired uint64
	// inDoubt are such values that a replica of this region may yet supply. No attempt begins until that is settled.
	inDoubt     []*shardpb.LostValue
	seekAgainAt machine.Instant
	// setAsideFailedAt is when an attempt ended because the shard's trimmed writes could not be set aside, or zero if they have been since.
	setAsideFailedAt machine.Instant
	// answerTook is how long the last question was waited for.
	answerTook time.Duration

	// At the survivor.
	offer *offer
	// heldSalvage is the part of a salvage that waits for room, or nil.
	heldSalvage *heldSalvage
	asked       machine.Instant
}

type lostValue struct {
	key       string
	size, crc uint32
}

func lostValueOf(l *shardpb.LostValue) lostValue { return lostValue{string(l.Key), l.Size, l.Crc} }

// CanReseed implements replica.Config.CanReseed. A peer shard greets every replica while the shard has no leader, and answers the
// greetings of a leader that is damaged.
func (mr *Mirror) CanReseed(id replica.GroupID, summary []byte) bool {
	k, own := mr.replicas[uint32(id)], mr.summarized(summary)
	return k != nil && mr.hasSeeder(k) && own != nil && k.seeder.CanReseed(own)
}

// Unsent implements replica.Config.Unsent.
func (mr *Mirror) Unsent(id replica.GroupID, summaries [][]byte) repair.Checklist {
	var own []*ownership.ShardState
	for _, summary := range summaries {
		own = append(own, mr.summarized(summary))
	}
	return shard.Unsent(id, mr.replicas[uint32(id)].seeder, own)
}

// summarized decodes a shard's summary, or returns nil. A replica that has never made a checkpoint has an empty one.
func (mr *Mirror) summarized(summary []byte) *ownership.ShardState {
	a := ownership.NewShardState(mr.region)
	if a.UnmarshalVT(summary) != nil {
		return nil
	}
	return a
}

// reseed takes the next step of a re-seed, if the shard needs one and no step is under way.
func (s *stream) reseed() {
	// A piece may be on its way for long, as long as the peer shard is there to take it.
	if idle := s.m.Now().Sub(s.asked); idle > seedTimeout && (idle > 2*longestSeedWait || !s.heardWithin(limits.PeerShardLostAfter) || !s.shard.ShardState().ForkOpen()) {
		s.closeSnapshot()
	}
	s.fileSalvage()
	if s.reseeding {
		return
	}
	s.pull = nil
	switch a, state := s.shard.ShardState(), s.shard.State(); {
	case a.Phase == ownership.Phase_PHASE_SEEDING:
		// The transfer broke off, here or at an earlier leader. None is ever resumed, so its pieces
		// only take up the disk, and another shard's turn.
		s.reseeding = true
		abandon := &shardpb.Command_AbandonedSnapshot{AbandonedSnapshot: state.Snapshot}
		s.shard.Propose(&shardpb.Command{Body: abandon}, func(shard.Result) { s.reseeding = false })
	case !s.needsSeed():
		s.soughtInVain, s.inDoubt = nil, nil
	case s.setAsideFailedAt != 0 && s.m.Now().Sub(s.setAsideFailedAt) < setAsidePause:
	case s.inDoubt != nil:
		if s.reseeding = s.m.Now() >= s.seekAgainAt; s.reseeding {
			s.seek(s.inDoubt, func(_, _ []byte) {}, func() { s.reseeding = false })
		}
	case s.salvagedIn != a.Term:
		s.reseeding = true
		s.salvage(a.Term, s.mirror.region, state.Common+1)
	case state.OldBankKept && !s.oldBankSpent: // The first piece would delete it.
	case !s.shard.DiskFull() && (a.Hollow || s.mirror.mayStageAnother()):
		// If this attempt fails, the next begins with the salvage, and meanwhile a waiting shard gets the turn.
		s.salvagedIn = 0
		s.startPull(a.Term)
	}
}

// mayStageAnother reports whether few enough of this node's replicas hold a snapshot beside their old
// records, whichever nodes lead them. No turn is granted or recorded, so a leader that dies leaves none
// behind: its shards do not count until they have new leaders, which delete what was staged.
func (mr *Mirror) mayStageAnother() bool {
	staging := 0
	for id, replica := range mr.replicas {
		a, s := replica.shard.ShardState(), mr.stream(id)
		begun := a.Phase == ownership.Phase_PHASE_SEEDING && replica.shard.Status().Leader != "" || s != nil && s.pull != nil
		if begun && !a.Hollow {
			staging++
		}
	}
	if mr.account.tight {
		return staging == 0
	}
	return staging < max(len(mr.replicas)/stagedShare, leastStaged)
}

// watchSeedRoom remembers a full disk for as long as the shard needs a re-seed. An attempt that fills the disk is
// deleted, so the disk is seldom full when somebody looks. Every replica does this, since a full leader hands over.
func (k *lagProbes) watchSeedRoom() {
	needed := k.shard.ShardState().Phase >= ownership.Phase_PHASE_SALVAGING
	k.seedLackedRoom = needed && (k.seedLackedRoom || k.shard.DiskFull())
}

func (mr *Mirror) seedRoomAlarms() []string {
	for _, k := range mr.replicas {
		if k.seedLackedRoom {
			return []string{alarm.ReseedBlocked.Sayf("a re-seed has run out of room on the disk of %s, and starts over "+
				"until it fits; grow that disk, unless you have", mr.m.Self().Name)}
		}
	}
	return nil
}

func (s *stream) needsSeed() bool {
	return !s.ended && s.shard.ShardState().Phase >= ownership.Phase_PHASE_SALVAGING && s.heardWithin(limits.PeerShardLostAfter)
}

// salvage hands the outbox over from an offset on, and then what the survivor has forgotten of its own log.
func (s *stream) salvage(term uint64, origin pb.Region, first uint64) {
	if first > s.shard.ShardState().Log(origin).End {
		if origin == s.mirror.region {
			s.salvage(term, origin.Other(), s.shard.State().InboxCommon+1)
		} else {
			s.reseeding, s.salvagedIn = false, term
		}
		return
	}
	// A value is also written off while the only node that has it is down. One that is found now is about to be repaired.
	lost := s.shard.WrittenOff()
	named, found := s.shard.Named(lost), false
	s.seek(slices.Clone(named), func(_, _ []byte) { found = true }, func() {
		if found {
			s.await(named)
		} else {
			s.salvageWithout(lost, term, origin, first)
		}
	})
}

// salvageWithout hands over the next few entries.
func (s *stream) salvageWithout(lost reads.LostValues, term uint64, origin pb.Region, first uint64) {
	var salvage *shardpb.Salvage
	var ok bool
	var lostEntries *shardpb.Command
	proposals, lostEntriesOf := s.shard.Proposals(), s.shard.LostEntriesOf(lost)
	s.m.Go(func() {
		if salvage, ok = s.shard.ReadSalvage(origin, first, lost, proposals); ok {
			lostEntries, ok = lostEntriesOf(salvage)
		}
	}, func() {
		if !ok || len(salvage.Entries) == 0 {
			s.reseeding = false
			return
		}
		if salvage.Incomplete && !s.shard.LogPreserved() { // The next attempt goes further.
			preserve := &shardpb.Command_PreserveLog{PreserveLog: &shardpb.Step{}}
			s.shard.Propose(&shardpb.Command{Body: preserve}, func(shard.Result) { s.reseeding = false })
			return
		}
		salvage.PartedAt = s.shard.PartedAt()
		send := func() {
			s.ask(&mirrorpb.SeedQuestion{Term: term, Salvage: salvage}, func(*shardpb.Seed) {
				s.salvage(term, origin, first+uint64(len(salvage.Entries)))
			})
		}
		if lostEntries == nil {
			send()
			return
		}
		s.shard.Propose(lostEntries, func(r shard.Result) {
			if s.reseeding = r.Response == nil; s.reseeding {
				send()
			}
		})
	})
}

// setAsideTrimmed calls next once the last piece can destroy no write that the logs have trimmed, or ends this attempt at a re-seed.
func (s *stream) setAsideTrimmed(last *shardpb.Seed, next func()) {
	setAside := s.shard.SetAsideTrimmed(last)
	if setAside == nil {
		next()
		return
	}
	var err error
	s.m.Go(func() { err = setAside() }, func() {
		if s.setAsideFailedAt = 0; err == nil {
			next()
			return
		}
		s.m.Log().Error("could not set aside the writes that a re-seed would replace; keeping the shard", "shard", s.shard.ID, "error", err)
		s.reseeding, s.setAsideFailedAt = false, s.m.Now()
	})
}

// fillIn adds to a piece the values that the survivor has lost and some replica has, and calls next, unless seek ends the attempt.
//
// Say West writes a record off during a cut, while East has it intact. When the link heals, West's snapshot may come before
// West has asked East for the record. Its last piece would then delete the only sound copies, and leave a stand-in.
func (s *stream) fillIn(piece *shardpb.Seed, next func()) {
	lost := piece.Lost
	piece.Lost = nil
	add := func(key, value []byte) { // It follows its stand-in, and so is stored over that.
		piece.Keys, piece.Values = append(piece.Keys, key), append(piece.Values, value)
	}
	if len(lost) == 0 {
		next()
		return
	}
	s.m.Go(func() { s.shard.NameRecords(lost) }, func() { s.seek(lost, add, next) })
}

// seek must come before a re-seed goes on without any value, since it ends by deleting all that this region had. It visits the values that
// some replica has, and calls next. It ends this attempt at a re-seed instead, if a replica that is down or cannot be read may have one.
func (s *stream) seek(lost []*shardpb.LostValue, visit func(key, value []byte), next func()) {
	if repaired := s.shard.Repaired(); repaired != s.repaired {
		s.soughtInVain, s.repaired = nil, repaired
	}
	lost = slices.DeleteFunc(lost, func(l *shardpb.LostValue) bool { return s.soughtInVain[lostValueOf(l)] })
	if s.inDoubt = nil; len(lost) == 0 {
		next()
		return
	}
	count := 0
	for size := 0; count < len(lost) && size < seekBytes; count++ {
		size += len(lost[count].Key) + int(lost[count].Size)
	}
	s.shard.Seek(lost[:count], func(found [][]byte, conclusive bool) {
		if !conclusive {
			s.await(lost)
			return
		}
		if s.soughtInVain == nil {
			s.soughtInVain = map[lostValue]bool{}
		}
		for i, value := range found {
			if value == nil {
				s.soughtInVain[lostValueOf(lost[i])] = true
			} else {
				visit(lost[i].Key, value)
			}
		}
		s.seek(lost[count:], visit, next)
	})
}

// await ends this attempt at a re-seed. The next begins after a pause, and only once a search for these values is conclusive.
func (s *stream) await(lost []*shardpb.LostValue) {
	s.reseeding, s.inDoubt, s.seekAgainAt = false, lost, s.m.Now().Add(seedTimeout)
}

// ask calls next with the survivor's answer, or ends this attempt at a re-seed.
//
// Nobody knows how long an answer should take: all shards share the link, and one piece may have a megabyte or thirty. So only
// silence counts, from when that node last answered any shard. The wait is twice what the last answer took, and so doubles with each repeat.
func (s *stream) ask(q *mirrorpb.SeedQuestion, next func(*shardpb.Seed)) {
	s.askWhile(func() bool { return true }, q, next)
}

// askWhile is ask for one of many questions, which is forgotten once it is no longer current.
func (s *stream) askWhile(current func() bool, q *mirrorpb.SeedQuestion, next func(*shardpb.Seed)) {
	wanted := func() bool { return s.needsSeed() && s.shard.ShardState().Term == q.Term }
	if s.reseeding = wanted(); !s.reseeding {
		return
	}
	q.Shard = s.shard.ID
	to, raftTerm, asked := s.peer, s.peerShardRaftTerm, s.m.Now()
	wait := max(2*s.answerTook, shortestSeedWait) + limits.TimeForSize(q.SizeVT())
	reachable := func() bool { return current() && wanted() && s.peer == to && s.peerShardRaftTerm == raftTerm }
	until := func() machine.Instant {
		if !reachable() {
			return 0
		}
		return min(max(asked, to.seeded).Add(wait), asked.Add(longestSeedWait), s.m.Now().Add(time.Second))
	}
	s.mirror.seeds.AskUntil(to.address, q, until, func(a *mirrorpb.SeedAnswer) {
		if !current() {
			return
		}
		if s.answerTook = s.m.Now().Sub(asked); a != nil {
			to.seeded = s.m.Now()
		} else if reachable() {
			s.askWhile(current, q, next)
			return
		}
		if s.reseeding = a != nil && !a.Refused && (q.Salvage != nil || a.Piece != nil) && wanted(); s.reseeding {
			next(a.Piece)
		}
	})
}
