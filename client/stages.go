package client

import (
	"fmt"
	"sync/atomic"
	"time"

	sysclock "tidewell.dev/homeport/internal/system/clock"
)

var stageTimes [6][4000]atomic.Int64 // in 10 us
var stageBatches, stageCalls atomic.Int64

func noteStages(k *call, begunAgo, heard time.Duration) {
	if !k.isGet {
		return
	}
	add := func(i int, d time.Duration) { stageTimes[i][min(max(d/10000, 0), 3999)].Add(1) }
	now := clock()
	add(0, k.left-k.started.Sub(programStart))
	add(1, heard-begunAgo-k.left)
	add(2, begunAgo)
	add(3, now-heard)
	add(4, now-k.started.Sub(programStart))
	stageCalls.Add(1)
}

func since(at int64) time.Duration { return time.Duration(int64(sysclock.Now()) - at) }

// Stages describes where gets have waited since it was last called.
func Stages() (text string) {
	for i, name := range []string{"queue", "to the node's turn", "served and back", "delivery", "all"} {
		var counts [4000]int64
		var total, seen, sum int64
		for j := range counts {
			counts[j] = stageTimes[i][j].Swap(0)
			total += counts[j]
			sum += counts[j] * int64(j)
		}
		text += fmt.Sprintf("%s: mean %.2f", name, float64(sum)/float64(total+1)/100)
		marks := []float64{0.5, 0.9, 0.99}
		for j, c := range counts {
			for seen += c; len(marks) > 0 && float64(seen) > marks[0]*float64(total); marks = marks[1:] {
				text += fmt.Sprintf(" %.2f", float64(j)/100)
			}
		}
		text += "\n"
	}
	return text + fmt.Sprintf("%d gets, %d packets\n", stageCalls.Swap(0), stageBatches.Swap(0))
}
