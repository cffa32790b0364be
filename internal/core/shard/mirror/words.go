package mirror

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// wordLasts is how long a replica acts on a word. It covers a rejoin, and the leases that must first be waited out.
const wordLasts = time.Minute

// heardWords is what an operator has said to one replica. Followers keep them too, since they may come to lead.
type heardWords struct {
	// allThatIsLeft lets the shard go on with a peer shard that has forgotten too.
	allThatIsLeft heardWord
	// disksCurrent says that this region's disks have lost nothing.
	disksCurrent heardWord
	// peerGivenUp lets a survivor's shard take over without what its peer shard was to confirm or send.
	peerGivenUp heardWord
	// last is of any kind, and dates the shard's going on alone.
	last heardWord
	// recovery is the one that a word for the disks would be about, if there is one.
	recovery recoverySeen
}

// recoverySeen names a recovery, and the history that the shard has had without a restart since then.
type recoverySeen struct{ serial, history uint64 }

// heardWord holds for one history. A later one may be on other disks than those that the operator spoke of.
type heardWord struct {
	history uint64
	term    uint64
	unixMs  int64
	at      machine.Instant
}

// Concerns reports whether a word holds for the directory, or for any of this node's shards.
func (mr *Mirror) Concerns(request *pb.VouchRequest) bool {
	for _, k := range mr.replicas {
		if request.Covers(k.shard.History()) {
			return true
		}
	}
	return len(request.Histories) == 0 || slices.Contains(request.Histories, pb.HistoryName(mr.lease.History()))
}

// Hear takes an operator's word. Every node of the region is told of each that a change of leader could drop.
func (mr *Mirror) Hear(request *pb.VouchRequest) {
	switch request.For {
	case "replaced":
		mr.lease.Overhear(request)
		return
	case "disks", "recovery":
		mr.lease.Overhear(request)
	}
	for _, id := range slices.Sorted(maps.Keys(mr.replicas)) {
		k := mr.replicas[id]
		if k.shard.Status().Ready && request.Covers(k.shard.History()) {
			mr.hearFor(k, request)
		}
	}
}

func (mr *Mirror) hearFor(k *lagProbes, request *pb.VouchRequest) {
	standing := mr.lease.Standing()
	word := heardWord{history: k.shard.History(), term: standing.Term, unixMs: request.UnixMs, at: mr.m.Now()}
	k.words.last = word
	k.unsettle()
	if request.For == "disks" && k.awaitsDeposedPeer(standing) {
		k.words.peerGivenUp = word
	}
	if request.For == "region" {
		k.words.disksCurrent = word
	}
	if (request.For == "recovery" || request.For == "region") && k.shard.ShardState().MayHaveForgotten() {
		k.words.allThatIsLeft = word
	}
	if s := mr.stream(k.shard.ID); request.For == "fork" && s != nil && s.awaitsChoice() {
		keep := &shardpb.KeepFork{Over: s.peerSide, Word: s.lastWord()}
		// If that fails, the wait stays listed.
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_KeepFork{KeepFork: keep}}, func(shard.Result) {})
	}
}

// awaitsDeposedPeer reports whether the region has taken over from one that was re-seeding the shard, or had yet to
// confirm it or to send it what it had forgotten.
func (k *lagProbes) awaitsDeposedPeer(standing lease.Standing) bool {
	a := k.shard.ShardState()
	return standing.Deposed == a.Region.Other() && (a.MayBeOld() || !standing.LinkUp && a.AwaitsSeed())
}

// peerGivenUpIn returns the failover term in which a word for the disks ended that wait, or zero.
//
// This is not replica.Group.Vouched, which is about machines here. Giving up a re-seed loses what the other region
// wrote. So the word reaches only shards that were already waiting as it was given, and is void once the peer shard is
// heard.
func (k *lagProbes) peerGivenUpIn() uint64 {
	if k.words.peerGivenUp.history != k.shard.History() {
		return 0
	}
	return k.words.peerGivenUp.term
}

// expireWords runs at every heartbeat. A follower would not hear the peer shard, so it keeps that word only for a time.
func (mr *Mirror) expireWords(k *lagProbes, standing lease.Standing) {
	w := k.words.peerGivenUp
	if w.at == 0 || mr.stream(k.shard.ID) != nil {
		return
	}
	if mr.m.Now().Sub(w.at) >= wordLasts || !k.shard.Status().Ready || !k.awaitsDeposedPeer(standing) {
		k.words.peerGivenUp = heardWord{}
	}
}

// holds reports whether a word is in force. None is from while another history could still write.
func (s *stream) holds(w heardWord) bool {
	return w.at > s.grant().SucceededAt && w.history == s.shard.History() && s.m.Now().Sub(w.at) < wordLasts
}

// vouched reports whether the region's vouch covers this shard. That stands until the other region answers, which may
// be days. It speaks only of the disks that there were when it was given, so a replica that has opened since may not
// use it: its shard may have written meanwhile, and come back on old disks. See lease/vouch.go.
func (s *stream) vouched(standing lease.Standing) bool {
	return standing.Vouched && standing.VouchedAt > s.lagProbes.intactSince && !s.grant().VouchSpent
}

// recoveryWord returns nil unless the shard may go on with a peer shard that does not remember.
func (s *stream) recoveryWord() *shardpb.Word {
	if w := s.lagProbes.words.allThatIsLeft; s.holds(w) {
		return &shardpb.Word{UnixMs: w.unixMs}
	}
	return nil
}

// lastWord has no date if this replica did not hear it.
func (s *stream) lastWord() *shardpb.Word {
	if w := s.lagProbes.words.last; s.holds(w) {
		return &shardpb.Word{UnixMs: w.unixMs}
	}
	return &shardpb.Word{}
}

// mustNoteDisksCurrent reports whether the shard's last recovery lacks that word. A restart ends the time for it:
//
//  1. Both regions are recovered from old disks, which lack the second use of a key.
//  2. They lose power in a cut, and each is truly vouched for: it has lost nothing since step 1.
//  3. If that counted for step 1, the retry of the second use would be answered from the first, and never made.
func (s *stream) mustNoteDisksCurrent() bool {
	r, words := s.shard.ShardState().Recovery, &s.lagProbes.words
	left := r.Log(s.mirror.region)
	notRestarted := left != nil && words.recovery == recoverySeen{r.Serial, s.shard.History()}
	return notRestarted && !left.DisksCurrent && s.holds(words.disksCurrent)
}

// followRecovery runs at every heartbeat. Below release.RecoveryOutlivesElections the shard's state does not tell an
// election from a restart, and then only a replica that has run throughout can.
func (k *lagProbes) followRecovery() {
	if !k.shard.Status().Ready {
		return
	}
	a := k.shard.ShardState()
	switch {
	case a.UnbrokenSinceRecovery():
		k.words.recovery = recoverySeen{a.Recovery.Serial, k.shard.History()}
	case a.Waiting:
		k.words.recovery = recoverySeen{}
	}
}
