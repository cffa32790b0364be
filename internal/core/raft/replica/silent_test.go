package replica

import (
	"fmt"
	"testing"
	"time"
)

// TestRandomLossesAreReported loses any number of disks while voters are missing, and so makes the standing word false
// in the runs that give it. Writes may then be lost, but never without a Lossy Restart.
func TestRandomLossesAreReported(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for _, vouchAfter := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(seed, "/", vouchAfter), func(t *testing.T) {
				t.Parallel()
				s := newStorm(t, seed)
				s.mayForget, s.vouchAfter = true, vouchAfter
				away := func(n *node) {
					s.isolate(n)
					s.After(s.Between(2*time.Second, 3*time.Second), s.heal)
				}
				swapUnderProcess := func(n *node) {
					s.crashProcess(n)
					s.swapDisk(n)
				}
				faults := []func(*node){s.crash, s.crashAll, s.crashProcess, s.crashProcess, s.crashAllProcesses, away, away, s.block, s.pause, s.saveDisk, s.saveDisk, s.swapDisk, swapUnderProcess}
				if seed%2 == 0 {
					faults = append(faults, s.move, s.move, s.move)
				}
				s.rage(faults...)
				s.wantNoSilentLoss()
			})
		}
	}
}
