package replica

import (
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/core/engine"
)

func isDamage(err error) bool { return errors.Is(err, engine.ErrDamaged) }

// survives reports whether err is nil. Damage costs the copy, which the others will send again.
// Any other error ends the process.
func (g *Group) survives(err error, doing string) bool {
	if isDamage(err) {
		g.logger().Error("the copy is damaged", "while", doing, "error", err)
		g.erase("it is damaged")
	} else if err != nil {
		g.host.must(err, fmt.Sprintf("group %d: %s", g.id, doing))
	}
	return err == nil
}

// eraseDamaged erases every copy with keys in a file that failed its checksum. That drops the file
// without reading it. Until then, reads of the damaged part fail.
func (h *Host) eraseDamaged() {
	for _, damage := range h.store.Engine().TakeDamage() {
		h.m.Log().Error("a file of the store is damaged", "file", damage.File, "error", damage.Err)
		for _, g := range h.sorted {
			if damage.Keys.Overlaps(g.id.space().Span()) {
				g.erase("it is damaged")
			}
		}
	}
}

// erase deletes the copy. If the group is still placed here, an empty copy follows it. To the other
// voters that is a wiped disk, and a crash half way leaves an old one; they are ready for both.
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
		g.occupy(h.m.Go, func() error { return g.keys.Replace(nil) }, func(err error) {
			h.must(err, "erasing a copy")
			h.remove(g)
			h.Place(g.id, g.placement)
		})
	})
}
