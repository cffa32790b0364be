package threads

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"tidewell.dev/homeport/internal/lab"
	"time"

	"tidewell.dev/homeport/internal/system/quiet"
)

// Go has no priorities, and looks at the network only with a thread that has nothing else to do. So while background
// work has the last thread, a packet, a timer of the loop or the end of a sync goes unnoticed. runtime.Gosched does not
// help, since the goroutine that calls it is something to do. Such work therefore waits for the poller itself, between
// short stints. See journal/decisions/giving-way.md.

// patience bounds the wait behind others that give way, for a process that is never idle.
const patience = 10 * time.Millisecond

// way lets one goroutine past each look at the network, so that their stints do not add up.
var way sync.Mutex

// GiveWay lets all that is ready run first, and all that has arrived. It returns at once if some thread is idle.
func GiveWay() {
	if lab.On("noway") {
		return
	}
	running := [1]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(running[:])
	if int(running[0].Value.Uint64()) < runtime.GOMAXPROCS(0) {
		return
	}
	began := time.Now()
	way.Lock()
	if time.Since(began) < patience {
		quiet.AwaitPoll()
	}
	way.Unlock()
	runtime.Gosched()
}
