package replica

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// Release 0.3.0 condemns a replica by its running checksum alone, and gets that wrong by chance in a rejoin (bug 1301).
// No other binary can tell what it will get. So for as long as a group may have a replica of that release:
//
//   - That replica is told no leader's running checksum. This release sends it in a field of its own.
//   - It is told a replica's part in a comparison only as reconciled with its own part.
//   - The other replicas adopt its running checksum, since they may yet go back to its release. A leader of this
//     release cannot see that checksum, and so proposes a comparison after entries whose effects are Unsure.
//
// All of this goes when release.Oldest passes release.Identities.

// hearThirdRelease puts what that release has said where this one would have.
func hearThirdRelease(s *replicapb.Standing) {
	s.Checksum = cmp.Or(s.Checksum, s.ThirdReleaseChecksum)
	s.Comparison = cmp.Or(s.Comparison, s.ThirdReleaseComparison)
}

// tellThirdRelease adds to a standing what a node needs, if its part in the comparison shows that it runs that release.
func (ck *checker) tellThirdRelease(s *replicapb.Standing, node string) {
	if s.Comparison == nil {
		return
	}
	standing, _ := ck.prover.standingOf(node)
	if theirs := ck.partIn(standing); theirs != nil && !theirs.Adopts {
		s.ThirdReleaseComparison = partForThirdRelease(theirs, s.Comparison)
	}
}

// partForThirdRelease shows a part that decides nothing, until the scans have. To show none would have a leader of that
// release begin the comparison again and again.
func partForThirdRelease(theirs, own *replicapb.Comparison) *replicapb.Comparison {
	if shown := reconciled(theirs, own); shown != nil {
		return shown
	}
	return &replicapb.Comparison{
		Nonce: own.Nonce, Running: theirs.Running, Proposed: own.Proposed, Scanning: own.Scanning || theirs.Scanning,
	}
}
