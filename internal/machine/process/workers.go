package process

import (
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/limits"
)

// keptWorkers is how many goroutines wait for more work once done. A new one must grow its stack to
// the depth of a call into the store, copying it several times on the way.
const keptWorkers = 8

// job is work, and what the loop does after it. One without work is to take the loop's turns.
type job struct{ work, done func() }

// workers runs what would block the loop, and the loop itself. A job never waits for a worker.
//
// To wake a goroutine is to wake a thread, on a core that has cached nothing. So the loop is a part that any worker
// may take: one that has finished a job takes the turn that follows, if no other is taking turns. And one that has
// run out of turns does the last job that they began.
type workers struct {
	loop *loop
	jobs chan *job
	idle atomic.Int32
	all  sync.WaitGroup // of the jobs that have work
}

var takeTurns = &job{}

func (w *workers) Go(work, done func()) {
	w.all.Add(1)
	if j := (&job{work, done}); limits.Switch('b', 1, 0) == 0 || !w.loop.setAside(j) {
		w.start(j)
	}
}

func (w *workers) Compute(work, done func()) { w.Go(work, done) }

func (w *workers) start(j *job) {
	select {
	case w.jobs <- j:
	default:
		go w.work(j)
	}
}

func (w *workers) work(j *job) {
	for j != nil {
		for j != nil {
			j = w.do(j)
		}
		if w.idle.Add(1) <= keptWorkers {
			j = <-w.jobs
		}
		w.idle.Add(-1)
	}
}

// do returns a further job, if the loop has left it one.
func (w *workers) do(j *job) *job {
	if j != takeTurns {
		j.work()
		claimed := w.loop.offer(event{run: j.done})
		w.all.Done()
		if !claimed {
			return nil
		}
		if limits.Switch('b', 1, 0) == 0 {
			w.start(takeTurns)
			return nil
		}
	}
	return w.loop.run()
}

func (w *workers) stop() {
	w.all.Wait()
	close(w.jobs)
}
