package lean

import (
	"sync"
	"time"
)

// WatchDelay is how long a request is served before a hang-up can be noticed. Nearly all are answered sooner.
const WatchDelay = 25 * time.Millisecond

// watch reads on behind a request that is slow to be answered, and ends the connection's context if its caller has hung
// up. Between start and stop the connection's reader is the watch's.
type watch struct {
	of      *connection
	timer   *time.Timer
	started bool
	ended   sync.WaitGroup

	mu       sync.Mutex
	stopping bool
}

func (w *watch) start() {
	w.started, w.stopping = true, false
	w.ended.Add(1)
	if w.timer == nil {
		w.timer = time.AfterFunc(WatchDelay, w.read)
	} else {
		w.timer.Reset(WatchDelay)
	}
}

func (w *watch) read() {
	defer w.ended.Done()
	if !w.unlessStopping(func() { _ = w.of.conn.SetReadDeadline(time.Time{}) }) {
		return
	}
	if _, err := w.of.reader.Peek(1); err != nil {
		w.unlessStopping(w.of.cancel)
	}
}

func (w *watch) unlessStopping(do func()) (done bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stopping {
		do()
	}
	return !w.stopping
}

func (w *watch) stop() {
	if !w.started {
		return
	}
	w.started = false
	if w.timer.Stop() {
		w.ended.Done()
		return
	}
	w.mu.Lock()
	w.stopping = true
	w.mu.Unlock()
	_ = w.of.conn.SetReadDeadline(time.Unix(1, 0)) // A deadline in the past interrupts the read.
	w.ended.Wait()
}
