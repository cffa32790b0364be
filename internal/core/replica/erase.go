package replica

import (
	"sync"

	"tidewell.dev/homeport/internal/core/keyspace"
)

// erase deletes a copy that the group has left behind. Damage is never a reason for that (repair.go). If the group is
// still placed here, an empty copy follows it. To the other voters that is a wiped disk, and a crash half way leaves an
// old one; they are ready for both.
func (g *Group) erase(why string) {
	h := g.host
	if g.erasing || g.installing {
		return
	}
	g.logger().Info("erasing the copy", "because", why)
	g.erasing = true
	h.watermark.disarm()
	g.abortIncoming()
	g.stopRaft()
	g.publish()

	g.log.erase()
	h.syncer.request()
	h.turnSoon()
	g.whenIdle(func() {
		g.state.Close()
		g.former.keep(g.keys)
		g.occupy(h.m.Go, func() error { return g.keys.Replace(nil) }, func(err error) {
			h.must(err, "erasing a copy")
			h.remove(g)
			h.Place(g.id, g.placement)
			if next := h.groups[g.id]; next != nil {
				next.former = g.former
			} else {
				g.former.close()
			}
		})
	})
}

// former is what an erased copy held, for as long as its successor is not whole. Its history was of no use to the
// group, but it may have the only sound copy of a value, and nobody may know that until a snapshot is read.
// Its files are deleted, and stay open.
type former struct {
	mu   sync.RWMutex
	keys *keyspace.Snapshot // or nil
	// needless says that the next erasure is to make room, and that a rehearsal has shown the copy to have nothing unique.
	needless bool
}

// keep leaves an earlier copy's keys in place, since what followed those was never whole.
func (f *former) keep(keys *keyspace.Space) {
	if f.needless {
		f.needless = false
		f.close()
	} else if f.keys == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.keys = keys.Snapshot()
	}
}

// read is safe from any goroutine.
func (f *former) read(from func(keyspace.Reader)) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.keys != nil {
		from(f.keys)
	}
}

// close never waits for a reader. The next tick calls it again.
func (f *former) close() {
	if f.keys != nil && f.mu.TryLock() {
		defer f.mu.Unlock()
		f.keys.Close()
		f.keys = nil
	}
}
