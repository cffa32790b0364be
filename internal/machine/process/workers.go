package process

import (
	"runtime"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/knob"
	"tidewell.dev/homeport/internal/system/quiet"
)

// keptWorkers is how many goroutines wait for more work once done. A new one must grow its stack to
// the depth of a call into the store, copying it several times on the way.
const keptWorkers = 8

// workers runs what would block the loop. A job never waits for a worker.
type workers struct {
	loop *loop
	jobs chan func()
	idle atomic.Int32
	all  sync.WaitGroup
}

func newWorkers(l *loop) *workers { return &workers{loop: l, jobs: make(chan func())} }

func (w *workers) Go(work, done func()) {
	w.start(func() {
		work()
		w.loop.Soon(done)
	})
}

func (w *workers) Compute(work, done func()) { w.Go(work, done) }

func (w *workers) Background(work, done func()) {
	w.Go(func() {
		if runtime.GOMAXPROCS(0) <= knob.Get('y') {
			quiet.GiveWay()
		}
		work()
	}, done)
}

func (w *workers) start(job func()) {
	w.all.Add(1)
	select {
	case w.jobs <- job:
	default:
		go w.work(job)
	}
}

func (w *workers) work(job func()) {
	for job != nil {
		job()
		w.all.Done()
		job = nil
		if w.idle.Add(1) <= keptWorkers {
			job = <-w.jobs
		}
		w.idle.Add(-1)
	}
}

func (w *workers) stop() {
	w.all.Wait()
	close(w.jobs)
}
