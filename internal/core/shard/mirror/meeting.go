package mirror

import (
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// waitShowsAfter outlasts what a late hello, or a grant that is on its way, can make two shards seem to wait for.
const waitShowsAfter = 5 * helloPeriod

// meeting is what came of the peer shard's last hello.
type meeting struct {
	judgement apply.Judgement
	// waitingSince is when the shard began to await the word that it now awaits, if any.
	waitingSince machine.Instant
	peerSide     uint64
	peerRecovery *ownership.Recovery
}

func (s *stream) standing() *shardpb.PeerStanding {
	return &shardpb.PeerStanding{
		Delivered:  s.shard.KnownDelivered(),
		Granted:    s.granted() && s.grant().Confirmed,
		HoldsLease: s.holdsLease(),
	}
}

func (s *stream) holdsLease() bool { return s.mirror.lease.Holds(s.mirror.lease.Standing().Term) }

// weigh counts the peer shard's grant only while either region holds a lease, or the other is deposed and so cannot:
//
//  1. East is cut off from everyone, and goes on elsewhere. Its former directory is still confirmed, and grants.
//  2. West returns on disks from before that, and reaches only the former East. Neither gets a lease.
//  3. West's shards would be confirmed without the writes that they have shared with the later East.
func (s *stream) weigh(peer *shardpb.PeerStanding) *shardpb.PeerStanding {
	deposed := s.mirror.lease.Standing().Deposed == s.mirror.region.Other()
	return &shardpb.PeerStanding{
		Delivered:  peer.GetDelivered(),
		Granted:    peer.GetGranted() && (peer.GetHoldsLease() || s.holdsLease() || deposed),
		HoldsLease: peer.GetHoldsLease(),
	}
}

func (s *stream) noteJudgement(j apply.Judgement, peerShard *ownership.ShardState) {
	if j.AwaitsChoice != s.judgement.AwaitsChoice || j.AwaitsRecovery != s.judgement.AwaitsRecovery {
		s.waitingSince = s.m.Now()
	}
	s.judgement = j
	s.peerSide = peerShard.SideName()
	s.peerRecovery = peerShard.Recovery
}

func (s *stream) awaitsChoice() bool { return s.judgement.AwaitsChoice && s.waitShows() }

func (s *stream) awaitsRecovery() bool {
	return s.judgement.AwaitsRecovery && s.waitShows() && s.recoveryWord() == nil
}

func (s *stream) waitShows() bool {
	return s.heardWithin(limits.PeerShardLostAfter) && s.m.Now().Sub(s.waitingSince) >= waitShowsAfter
}

// recoveryShared reports whether both shards know the same of their last recovery. A stream greets until they do.
func (s *stream) recoveryShared() bool {
	ours := s.shard.ShardState().Recovery
	return ours == nil && s.peerRecovery == nil || proto.Equal(ours, s.peerRecovery)
}

// lacksRecovery reports whether a peer shard of the same history knows more of that.
func (s *stream) lacksRecovery() bool {
	ours := s.shard.ShardState().Recovery
	return !s.judgement.Forked && !proto.Equal(ours, ours.Merged(s.peerRecovery))
}
