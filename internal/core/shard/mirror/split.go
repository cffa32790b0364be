package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A parent's leader takes it through a split (shard/split.go). It would be safe to divide at any moment. But no entry
// crosses the link from when one region divides until the other has, so the two wait for each other:
//
//  1. Each copies while it serves, and tells the other once its child is level.
//  2. Each holds back the writes that wait for the other region, and tells it once none is left waiting.
//  3. Each seals its shard, sends the rest, and divides.
//
// A shard that must divide waits for nothing. Its peer shard has divided, or it has itself, and forgotten that.

const (
	// longestDrain and longestSeal bound steps 2 and 3. After either, clients get a respite.
	longestDrain = 500 * time.Millisecond
	longestSeal  = 400 * time.Millisecond
	respite      = time.Second
	// longestForcedSeal allows for slow disks, since a shard that must divide is cut off from its peer shard until it has.
	longestForcedSeal = 3 * time.Second
	// copyGivenUpAfter ends a copy that is not wanted, as in a cut, or that the child does not answer.
	copyGivenUpAfter = 10 * time.Second
)

// splitting is a stream's part in splits.
type splitting struct {
	// division is nil unless one is under way.
	division      *division
	peerReadiness mirrorpb.Readiness
	// outOfStepAt is when the peer shard last showed other splits than this one's, and peerIsAhead says that they were more.
	outOfStepAt machine.Instant
	peerIsAhead bool
	// dividedAt is when this leader last divided the shard, or bore it.
	dividedAt machine.Instant
	bearing   bool
}

// division is one attempt. It is lost without harm.
type division struct {
	layout  *pb.Layout
	release *ownership.Release
	copy    *shard.Copy
	// piece is the one that the child has yet to acknowledge, if any.
	piece  *shardpb.CopyPiece
	pieces uint64
	// busy says that a question, a read or a proposal is out.
	busy        bool
	advancedAt  machine.Instant
	restedUntil machine.Instant

	readiness  mirrorpb.Readiness
	drainUntil machine.Instant
	sealUntil  machine.Instant
	// sealed is the shard's state, from when the seal is applied until it is broken.
	sealed *shardpb.State
}

func (s *stream) nextSplit() *pb.Split {
	return s.mirror.geography.Near().PlannedLayout().NextSplitOf(s.shard.ID, s.shard.ShardState().ShardCount)
}

func (s *stream) outOfStep() bool {
	return s.outOfStepAt > s.heard && s.m.Now().Sub(s.outOfStepAt) < limits.PeerShardLostAfter
}

// forgotDivision reports whether the shard is known to have divided once already.
func (s *stream) forgotDivision() bool {
	if s.grant().ReleasedThrough > s.shard.ShardState().ShardCount {
		return true
	}
	split := s.nextSplit()
	return split != nil && split.Child < s.mirror.geography.Near().FinishedShards
}

func (s *stream) mustDivide() bool { return s.forgotDivision() || s.peerIsAhead && s.outOfStep() }

// awaitsSplit reports whether the shard may do nothing but divide or be born. One that has forgotten a division must not
// be confirmed first: it would then pass for the one that serves, and replace its child.
func (s *stream) awaitsSplit() bool {
	a := s.shard.ShardState()
	return !s.shard.IsBorn(s.grant().Release) || a.Waiting && !a.Proved && s.forgotDivision() || s.contradictsPlan()
}

// contradictsPlan reports whether the shard has been through another split than the one that its region has on record.
func (s *stream) contradictsPlan() bool {
	own := s.shard.Descent().GetLayout()
	if own == nil {
		return false
	}
	planned := s.mirror.geography.Near().PlannedLayout().BirthOf(own.Count() - 1)
	return planned != nil && !planned.Equal(own.BirthOf(own.Count()-1))
}

// hearOtherLayout takes the hello of a peer shard that has been through other splits.
func (s *stream) hearOtherLayout(from *peer, h *mirrorpb.Hello) {
	s.outOfStepAt = s.m.Now()
	s.peerIsAhead = h.ShardState.ShardCount > s.shard.ShardState().ShardCount
	if !h.IsReply {
		from.greet(s.hello(true))
	}
	s.tendSplit()
}

func (s *stream) readiness() mirrorpb.Readiness {
	if s.division == nil {
		return mirrorpb.Readiness_READINESS_NONE
	}
	return s.division.readiness
}

func (s *stream) hearReadiness(readiness mirrorpb.Readiness) {
	if readiness != s.peerReadiness {
		s.peerReadiness = readiness
		s.m.Soon(s.tendSplit)
	}
}

// Dividing reports whether a write that waits for the other region should first wait a moment here.
func (mr *Mirror) Dividing(id uint32) bool {
	s := mr.stream(id)
	switch {
	case s == nil:
		return false
	case s.division != nil:
		return s.division.drainUntil != 0
	default:
		return s.dividedAt != 0 && !s.flowing() && mr.m.Now().Sub(s.dividedAt) < limits.PeerShardLostAfter
	}
}

// tendSplit takes the next step, if one is due. It runs at every heartbeat, and whenever a step has ended.
func (s *stream) tendSplit() {
	now, split := s.m.Now(), s.nextSplit()
	if s.ended || !s.grant().Held(now) || s.bear() || split == nil || s.contradictsPlan() {
		s.endDivision()
		return
	}
	wanted := s.mustDivide() || s.flowing() && s.shard.CanBeCopied()
	d := s.division
	switch {
	case d == nil && wanted:
		s.beginDivision(split)
	case d == nil || d.copy == nil:
	case !d.copy.Intact() || !s.shard.CanBeCopied() || now.Sub(d.advancedAt) >= copyGivenUpAfter:
		s.endDivision()
	default:
		if wanted && d.piece == nil {
			d.advancedAt = now
		}
		s.reviewReadiness(d)
		if !d.busy {
			s.advanceCopy(d)
		}
	}
}

func (s *stream) endDivision() {
	if d := s.division; d != nil {
		s.division = nil
		s.shard.Unseal()
		if d.copy != nil {
			d.copy.End()
		}
	}
}

// beginDivision first asks what the child has. If that has tenants already, one of the two is from a history that was
// lost. The one that serves keeps them, and what only the other has goes to the ledger.
func (s *stream) beginDivision(split *pb.Split) {
	d := &division{
		layout:     s.mirror.geography.Near().PlannedLayout().Through(split.Child + 1),
		release:    &ownership.Release{Child: split.Child, Copy: s.m.Random() | 1},
		advancedAt: s.m.Now(),
	}
	s.division = d
	s.mirror.askChild(&mirrorpb.ChildQuestion{Shard: split.Child}, func(child *mirrorpb.ChildAnswer) {
		switch {
		case s.division != d:
		case child == nil:
			s.endDivision()
		case s.shard.CanBeCopied() && (child.Blank || s.overrides(child)):
			s.beginCopy(d, child)
		case s.mustDivide() || !child.ShardState.Hollow:
			s.divideWithoutCopy(d, child.ShardState)
		default:
			s.endDivision()
		}
	})
}

func (s *stream) overrides(child *mirrorpb.ChildAnswer) bool {
	a, theirs := s.shard.ShardState(), child.ShardState
	hasAll := theirs.Outbox.Extends(a.Outbox) && theirs.Inbox.Extends(a.Inbox)
	serves := !a.Waiting || a.Proved
	return serves && !hasAll && !child.Granted && !theirs.Damaged
}

func (s *stream) beginCopy(d *division, child *mirrorpb.ChildAnswer) {
	s.m.Log().Info("copying a shard to its child", "shard", s.shard.ID, "child", d.release.Child)
	d.release.Copied = true
	d.copy = s.shard.BeginCopy(d.layout, s.mirror.config.SnapshotPieceBytes)
	d.piece = &shardpb.CopyPiece{Copy: d.release.Copy, Replaces: child.LastCopy, Overrides: !child.Blank}
	d.busy = true
	s.shard.Flush(func(r shard.Result) { s.stepEnded(d, r.Response == nil) })
}

// stepEnded goes on with a division, or gives it up.
func (s *stream) stepEnded(d *division, ok bool) {
	d.busy = false
	switch {
	case s.division != d:
	case ok:
		s.tendSplit()
	default:
		s.endDivision()
	}
}

// reviewReadiness takes the division through steps 1 and 2, and ends a drain or a seal that has lasted too long.
func (s *stream) reviewReadiness(d *division) {
	now, was := s.m.Now(), d.readiness
	if d.sealUntil != 0 && now >= d.sealUntil || d.sealUntil == 0 && d.drainUntil != 0 && now >= d.drainUntil {
		s.breakSeal(d)
		d.drainUntil, d.restedUntil = 0, now.Add(respite)
	}
	level := d.copy.Level() && d.pieces > 0 && now >= d.restedUntil && !s.lagProbes.catchingUp()
	if d.drainUntil == 0 && level && s.flowing() && s.peerReadiness != mirrorpb.Readiness_READINESS_NONE {
		d.drainUntil = now.Add(longestDrain)
	}
	switch {
	case d.drainUntil != 0 && len(s.waiters) == 0:
		d.readiness = mirrorpb.Readiness_READINESS_DRAINED
	case d.drainUntil != 0 || level:
		d.readiness = mirrorpb.Readiness_READINESS_COPIED
	default:
		d.readiness = mirrorpb.Readiness_READINESS_NONE
	}
	if d.readiness != was && s.flowing() {
		s.peer.data.Kick()
	}
}

func (s *stream) maySeal(d *division) bool {
	bothDrained := min(d.readiness, s.peerReadiness) == mirrorpb.Readiness_READINESS_DRAINED
	return d.sealUntil == 0 && d.copy.Level() && s.m.Now() >= d.restedUntil && (bothDrained || s.mustDivide())
}

func (s *stream) seal(d *division) {
	d.sealUntil = s.m.Now().Add(longestSeal)
	if s.mustDivide() {
		d.sealUntil = s.m.Now().Add(longestForcedSeal)
	}
	d.busy = true
	s.shard.Seal(func(r shard.Result) {
		if d.sealUntil != 0 {
			d.sealed = s.shard.State().CloneVT()
		}
		s.stepEnded(d, r.Response == nil)
	})
}

func (s *stream) breakSeal(d *division) {
	s.shard.Unseal()
	d.sealUntil, d.sealed = 0, nil
}

func (s *stream) advanceCopy(d *division) {
	switch {
	case d.piece != nil:
		s.sendPiece(d)
	case s.maySeal(d):
		s.seal(d)
	case d.sealed != nil || !d.copy.Idle():
		s.makePiece(d)
	}
}

func (s *stream) makePiece(d *division) {
	piece := &shardpb.CopyPiece{Copy: d.release.Copy, Number: d.pieces, Changes: d.copy.Changes()}
	if d.sealed != nil && d.copy.Idle() {
		piece.Parent = codec.Encode(d.sealed)
	}
	d.busy = true
	d.copy.Scan(func(keys []*shardpb.KeyChange) {
		piece.Changes = slices.Concat(piece.Changes, keys)
		piece.MayWait = len(keys) > 0
		if len(piece.Changes) == 0 && piece.Parent == nil {
			d.busy = false // The scan may be waiting for a repair, so it goes on at the next heartbeat.
			return
		}
		d.piece = piece
		s.stepEnded(d, true)
	})
}

func (s *stream) sendPiece(d *division) {
	d.busy = true
	s.mirror.askChild(&mirrorpb.ChildQuestion{Shard: d.release.Child, Piece: d.piece}, func(child *mirrorpb.ChildAnswer) {
		if child == nil {
			d.busy = false // The next heartbeat sends it again.
			return
		}
		whole := child.Done && d.piece.Parent != nil
		d.piece = nil
		d.pieces++
		if whole && d.sealed != nil && s.division == d && d.copy.Intact() {
			s.divide(d, &shardpb.Divide{Sealed: d.sealed.ShardState})
		} else {
			s.stepEnded(d, child.Done)
		}
	})
}

// divideWithoutCopy leaves the child with the logs that it has, if any.
func (s *stream) divideWithoutCopy(d *division, child *ownership.ShardState) {
	child = child.CloneVT()
	s.shard.Seal(func(r shard.Result) {
		if r.Response != nil {
			s.stepEnded(d, false)
			return
		}
		divide := &shardpb.Divide{Layout: d.layout, Release: d.release, Sealed: s.shard.ShardState().CloneVT(), Child: child}
		setAside := s.shard.SetAsideForChild(divide)
		var err error
		s.m.Go(func() { err = setAside() }, func() {
			if err != nil || s.division != d {
				s.stepEnded(d, false)
				return
			}
			s.divide(d, divide)
		})
	})
}

func (s *stream) divide(d *division, divide *shardpb.Divide) {
	divide.Layout, divide.Release = d.layout, d.release
	divide.Incarnation = s.m.Random() | 1
	s.shard.Unseal() // Whatever is proposed from now on comes after it.
	s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Divide{Divide: divide}}, func(r shard.Result) {
		if r.Response == nil {
			s.m.Log().Info("divided a shard", "shard", s.shard.ID, "child", d.release.Child, "copied", d.release.Copied)
			s.dividedAt = s.m.Now()
			s.peerIsAhead, s.peerReadiness = false, mirrorpb.Readiness_READINESS_NONE
			s.mirror.lease.AskForGrants()
		}
		s.stepEnded(d, false)
	})
}
