package replica

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// Replicas that apply the same entries must come to the same state, but a bug can break that, and Raft would never
// notice. So each keeps a running checksum of what its entries have written. It is part of Applied, and so goes with
// every checkpoint and snapshot. A leader's heartbeats carry its own. A follower that had another at the same entry is
// no longer current, and so answers nobody. It asks for a comparison, which finds the odd one (divergence.go).
//
// The running checksum only raises a doubt. If the comparison finds the same state, the replica adopts the other's
// checksum, and goes on (acquittal.go).

// Checksummer is a state machine whose replicas are compared.
type Checksummer interface {
	// TakeEffects runs inside Apply, between entries. It describes what they have done since the last call.
	TakeEffects() Effects
	// ChecksumOf is safe from any goroutine. It leaves out whatever sound replicas may store differently.
	// The value is nil if it is damaged.
	ChecksumOf(key, value []byte) uint64
	// ChecksumOfMemory runs on the loop, and covers the state that only Settle would store.
	ChecksumOfMemory() uint64
	// ChecksumOfLogs runs on the loop. It returns a function like ChecksumOf for the state machine's own logs, as they
	// are now, or nil if there are none. That function also reports whether the key belongs to a log.
	ChecksumOfLogs() func(key, value []byte) (checksum uint64, isLog bool)
}

// Effects is what one Raft entry adds to the running checksum.
type Effects struct {
	// Checksum covers what the entry changed, and nothing that it merely tried.
	Checksum uint64
	// Counted begins the running checksum. It is false for an entry of release 0.2.0 or earlier, since some replicas
	// have those in a checkpoint.
	Counted bool
}

// after returns the running checksum that follows one.
func (e Effects) after(running uint64) uint64 {
	if !e.Counted && running == 0 {
		return 0
	}
	const oddMultiplier = 0x9e3779b97f4a7c15 // so that no later entry cancels a difference
	return max(1, bits.RotateLeft64(running*oddMultiplier, 31)+e.Checksum)
}

// effectsAt is the effects of one entry.
type effectsAt struct {
	position
	Effects
}

// PairChecksum is what a key and its value add to a checksum.
func PairChecksum(key, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.Hash(key)) }

// checksumAt is the running checksum after an entry.
type checksumAt struct {
	position
	checksum uint64
}

// checksums is what a replica knows of its own running checksums, and of its leader's.
type checksums struct {
	recent [256]checksumAt // by index
	// awaited is a leader's, of an entry that was not yet applied here.
	awaited checksumAt
	// agreedIn is the last term in which the two were the same. differs says that they were last found not to be.
	agreedIn uint64
	differs  bool
}

// addEffects follows each Raft entry.
func (j *applyJob) addEffects() {
	if state, can := j.group.state.(Checksummer); can {
		j.effects = append(j.effects, effectsAt{position{j.applied.Term, j.applied.Index}, state.TakeEffects()})
	}
}

func runningChecksum(a *replicapb.Applied) checksumAt {
	return checksumAt{position{a.Term, a.Index}, a.Checksum}
}

func (c *checksums) slot(index uint64) *checksumAt { return &c.recent[index%uint64(len(c.recent))] }

// extend adds some entries to a running checksum, and returns the result.
func (c *checksums) extend(running uint64, entries []effectsAt) uint64 {
	for _, e := range entries {
		running = e.after(running)
		*c.slot(e.index) = checksumAt{e.position, running}
	}
	return running
}

// count gives a finished job its running checksum. That is done on the loop, since the replica may have adopted another
// checksum while the job ran.
func (ck *checker) count(j *applyJob) {
	j.applied.Checksum = ck.extend(ck.applied.Checksum, j.effects)
	ck.sequel.add(j.effects)
}

// followChecksums compares a follower's with its leader's latest, and with the one that it has been catching up to.
func (ck *checker) followChecksums(leader *replicapb.Standing) {
	if leader.GetChecksum() == 0 || leader.Term != ck.term() {
		return
	}
	*ck.slot(ck.applied.Index) = runningChecksum(ck.applied) // It may have come with a checkpoint.
	latest := checksumAt{position{leader.Term, leader.AppliedIndex}, leader.Checksum}
	for _, claim := range []checksumAt{ck.awaited, latest} {
		own := ck.slot(claim.index)
		if claim.term != leader.Term || own.position != claim.position {
			continue
		}
		ck.differs = own.checksum != claim.checksum
		if !ck.wantsComparison() && !leader.WantsComparison {
			ck.agreedIn = claim.term
			ck.noteFollowing()
		}
	}
	if ck.awaited.index <= ck.applied.Index || ck.awaited.term != leader.Term {
		ck.awaited = latest
	}
}
