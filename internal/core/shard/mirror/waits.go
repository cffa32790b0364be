package mirror

import (
	"fmt"
	"strings"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Waits lists the shards of this node that wait for an operator.
func (mr *Mirror) Waits() (waits []*pb.Wait) {
	for _, id := range mr.awaitingDisks() {
		trouble := "lacks some of its writes"
		if !mr.hasSeeder(mr.replicas[id]) {
			trouble = "has it damaged too"
		}
		detail := "shard %d is damaged on all its replicas in HERE, and OTHER %s. Start either region on sounder disks"
		waits = append(waits, mr.wait(id, pb.WaitDamaged, fmt.Sprintf(detail, id, trouble)))
	}
	for _, s := range mr.restless() {
		waits = append(waits, s.waits()...)
	}
	return waits
}

// wait describes one. Its detail says what an operator sees, why, and how to end it without a word.
func (mr *Mirror) wait(id uint32, code, detail string) *pb.Wait {
	names := strings.NewReplacer("HERE", mr.region.Name(), "OTHER", mr.region.Other().Name())
	history := pb.HistoryName(mr.replicas[id].shard.History())
	return &pb.Wait{Code: code, Shard: &id, History: history, Detail: names.Replace(detail)}
}

func (s *stream) waits() []*pb.Wait {
	standing := s.mirror.lease.Standing()
	a, facts := s.shard.ShardState(), s.facts(standing)
	one := func(code, detail string) []*pb.Wait { return []*pb.Wait{s.mirror.wait(s.shard.ID, code, detail)} }
	survivor := standing.Deposed == a.Region.Other()
	unheard := facts.PeerSilent || !standing.LinkUp       // a new leader has yet to find the peer shard silent
	admitted := s.granted() || s.grant().SucceededAt != 0 // a word counts while the predecessor is still waited out
	switch {
	case !admitted, s.emptyAndAlone(standing):
		return nil // no word ends that
	case s.awaitsChoice() && s.judgement.MerelyHasMore:
		return one(pb.WaitForked, "some shards have writes in HERE that OTHER should have too, and lacks. "+
			"Keep HERE, unless its disks are copies from a rehearsal. "+
			"If a region is on the wrong disks, start it on the right ones")
	case s.awaitsChoice() && s.judgement.MerelyTookOver:
		return one(pb.WaitForked, "some shards of HERE were recovered without OTHER, took over, and have restarted. "+
			"Keep HERE, unless its disks are copies from a rehearsal. "+
			"If a region is on the wrong disks, start it on the right ones")
	case s.awaitsChoice():
		return one(pb.WaitForked, "some shards have another history in HERE than in OTHER, "+
			"and to keep either undoes writes of the other. "+
			"If a region is on the wrong disks, start it on the right ones")
	case s.awaitsRecovery():
		return one(pb.WaitBothForgot, "some shards take no writes, because they restarted on disks that may be old, "+
			"and their peer shards in OTHER cannot confirm them. If there are later disks, start the nodes on those")
	case a.Writable() && a.NeedsEpochBump && !standing.RemoteDirectoryUp:
		return one(pb.WaitShardUnconfirmed,
			"some shards restarted, and take no writes until OTHER has agreed to raise their epochs. Mend the link")
	case a.Writable() && a.OutOfEpochs() && !standing.RemoteDirectoryUp:
		return one(pb.WaitShardUnconfirmed, "some shards have used up their epochs, "+
			"and take no writes until OTHER has agreed to raise them. Mend the link")
	case s.awaitsFounding(standing) && !s.heardWithin(limits.PeerShardLostAfter):
		return one(pb.WaitShardUnconfirmed, "a directory restarted, and some shards take no writes "+
			"until they have met their peer shards in OTHER. Start those, or mend the link")
	case facts.NeedsNewTerm():
		return one(pb.WaitShardUnconfirmed, "some shards do not take over, "+
			"since they may have done so in this term already, and forgotten it. Start OTHER again")
	case facts.HeldBack():
		return one(pb.WaitTakeoverHeldBack, "some shards do not take over, "+
			"since they restarted and may lack writes that both regions had. Start OTHER again")
	case survivor && a.AwaitsSeed() && !standing.LinkUp:
		return one(pb.WaitTakeoverHeldBack,
			"some shards do not take over, since OTHER was re-seeding them, and has writes that they lack. Start OTHER again")
	case a.Forked && facts.PeerSilent && !survivor:
		return one(pb.WaitShardUnconfirmed, "some shards take no writes, because they have met "+
			"another history in OTHER, which may still be serving. Start OTHER, or mend the link")
	case a.Waiting && !a.Proved && unheard && (!survivor || standing.OldLeaseExpired):
		return one(pb.WaitShardUnconfirmed, "some shards take no writes, because they restarted on disks that may be old, "+
			"and their peer shards in OTHER have not confirmed them. Start those, or mend the link")
	default:
		return nil
	}
}
