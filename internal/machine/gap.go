package machine

import (
	"math"
	"tidewell.dev/homeport/internal/lab"
	"time"
)

const (
	// leastSpare is how many cores a full machine counts as having to spare. Longer waits would free hardly any more.
	leastSpare = 0.25
	// Beyond mostSpare nobody would notice a shorter wait, and its packets would still be paid for.
	mostSpare = 4
)

// Gap is the one rule for how long work waits to form a batch, be that a client's packet or a round of Raft. The unit is
// the gap for one sender, on a machine that has one core to spare.
//
// A wider gap costs waiting in proportion to the gap, and saves batches in proportion to senders/gap. The sum is least
// when the gap grows as the root of the senders. What a batch adds to everybody's wait grows as the square of 1/spare,
// so the best gap grows as 1/spare. See journal/decisions/one-rule-for-gaps.md.
func Gap(unit time.Duration, senders int, spare float64) time.Duration {
	spare += lab.Elastic * float64(lab.Taken.Load()) / 1000
	return time.Duration(float64(unit) * math.Sqrt(float64(senders)) / min(max(spare, leastSpare), mostSpare))
}
