package process

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// An experiment: each second, append to $HP_STAGES how many observations of each stage there were, and how many were slow.
var stageCounts [machine.Stages][3]atomic.Int64

func countStage(stage machine.Stage, took time.Duration) {
	stageCounts[stage][0].Add(1)
	if took > 2*time.Millisecond {
		stageCounts[stage][1].Add(1)
	}
	if took > 5*time.Millisecond {
		stageCounts[stage][2].Add(1)
	}
}

func init() {
	name := os.Getenv("HP_STAGES")
	if name == "" {
		return
	}
	go func() {
		for range time.Tick(time.Second) {
			line := fmt.Sprint(os.Getpid(), " ", runtime.GOMAXPROCS(0))
			for i := range stageCounts {
				for j := range 3 {
					line += fmt.Sprint(" ", stageCounts[i][j].Swap(0))
				}
			}
			if f, err := os.OpenFile(name, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644); err == nil {
				fmt.Fprintln(f, line)
				f.Close()
			}
		}
	}()
}
