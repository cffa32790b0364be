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

// Checksummer is a state machine whose replicas are compared.
type Checksummer interface {
	// TakeEffects runs inside Apply, between entries. It returns a checksum of what they have written since the last
	// call. The running checksum begins with the first entry that is counted. None of an earlier release may be, since
	// some replicas have those in a checkpoint.
	TakeEffects() (checksum uint64, counted bool)
	// ChecksumOf is safe from any goroutine. It leaves out whatever sound replicas may store differently.
	// The value is nil if it is damaged.
	ChecksumOf(key, value []byte) uint64
	// ChecksumOfMemory runs on the loop, and covers the state that only Settle would store.
	ChecksumOfMemory() uint64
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
	state, can := j.group.state.(Checksummer)
	if !can {
		return
	}
	effects, counted := state.TakeEffects()
	if a := j.applied; counted || a.Checksum != 0 {
		const oddMultiplier = 0x9e3779b97f4a7c15 // so that no later entry cancels a difference
		a.Checksum = max(1, bits.RotateLeft64(a.Checksum*oddMultiplier, 31)+effects)
		j.checksums = append(j.checksums, runningChecksum(a))
	}
}

func runningChecksum(a *replicapb.Applied) checksumAt {
	return checksumAt{position{a.Term, a.Index}, a.Checksum}
}

func (c *checksums) slot(index uint64) *checksumAt { return &c.recent[index%uint64(len(c.recent))] }

func (c *checksums) remember(applied []checksumAt) {
	for _, at := range applied {
		*c.slot(at.index) = at
	}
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
		}
	}
	if ck.awaited.index <= ck.applied.Index || ck.awaited.term != leader.Term {
		ck.awaited = latest
	}
}
