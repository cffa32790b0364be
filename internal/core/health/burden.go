package health

import "time"

// On some machines whichever node leads is the slowest. If a hands its groups to b, then b soon finds c much faster,
// and c would find the same of a. Slowness that came with the groups would go with them, so it does not count at first.
//
// A successor that is slow for a reason of its own looks just the same. So nothing renews the excuse but another
// handover.
const (
	longestBurden = time.Minute
	// carriedAfter is how long a successor must have kept up, before any slowness counts as its own.
	carriedAfter = 4 * time.Second
)

// burden is the excuse of a node to which a Slow peer has handed its groups.
type burden struct{ left, keptUpFor time.Duration }

func (b *burden) borne() bool { return b.left > 0 && b.keptUpFor < carriedAfter }

func (b *burden) review(elapsed time.Duration, behind bool) {
	if !b.borne() {
		return
	}
	b.left -= elapsed
	b.keptUpFor += elapsed
	if behind {
		b.keptUpFor = 0
	}
}
