package lab

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

var SlowWrites, Saves, Compacts, MaxWrite, MaxTurn, MaxSync, MaxAck atomic.Int64

func Most(m *atomic.Int64, d time.Duration) {
	if int64(d) > m.Load() {
		m.Store(int64(d))
	}
}

// Trace writes a line for every 50 ms.
func Trace(name string) {
	if os.Getenv("LAB") == "" {
		return
	}
	f, _ := os.Create(os.Getenv("LAB") + ".trace." + name)
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	var cycles uint64
	var faults int64
	for {
		time.Sleep(time.Until(time.Now().Truncate(50 * time.Millisecond).Add(50 * time.Millisecond)))
		metrics.Read(s)
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		fmt.Fprintln(f, time.Now().UnixMilli()/50, SlowWrites.Swap(0), MaxWrite.Swap(0)/1e6, MaxTurn.Swap(0)/1e6, MaxSync.Swap(0)/1e6,
			s[0].Value.Uint64()-cycles, Saves.Load(), Compacts.Load(), runtime.GOMAXPROCS(0), u.Minflt-faults)
		cycles, faults = s[0].Value.Uint64(), u.Minflt
	}
}
