package link

import (
	"sync"
	"time"
)

// wire is one direction between two sites, whose bandwidth all its connections share.
type wire struct {
	mutex  sync.Mutex
	freeAt time.Time
}

// transmit waits until so many bytes have gone, after all that were given to it before.
func (w *wire) transmit(bytes, mbit int) {
	w.mutex.Lock()
	now := time.Now()
	wait := max(w.freeAt.Sub(now), 0) + time.Duration(8*bytes)*time.Microsecond/time.Duration(mbit)
	w.freeAt = now.Add(wait)
	w.mutex.Unlock()
	time.Sleep(wait)
}

func (l *link) wire(from, to Endpoint) *wire {
	w, _ := l.wires.LoadOrStore([2]string{from.Site, to.Site}, &wire{})
	return w.(*wire)
}
