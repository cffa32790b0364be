package replica

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// HasLostValues reports whether every replica within reach has been asked in vain for some value.
func (g *Group) HasLostValues() bool { return len(g.repairer.losses.ByKey()) > 0 }

// LostValue returns the damage to a key's value if that is one of them, and whether it is no longer worth waiting for.
func (g *Group) LostValue(key []byte) (_ *engine.Damage, writtenOff bool) {
	if lost, known := g.repairer.losses.ByKey()[string(key)]; known && g.keys.Damaged(key) {
		return lost.Damage, g.host.now >= lost.WrittenOffAt
	}
	return nil, false
}

// writtenOffCount leaves out the values that the disk merely refuses to read.
func (g *Group) writtenOffCount() (count int) {
	for _, d := range g.LostValues() {
		if _, writtenOff := g.LostValue(d.Key); writtenOff && d.Key != nil && d.Lasting() {
			count++
		}
	}
	return count
}

// MayHaveLostValues costs less than IsLost, and is false on a sound replica. Safe from any goroutine.
func (g *Group) MayHaveLostValues() bool { return g.repairer.losses.Any() }

// IsLost reports whether damage is to one of them. Safe from any goroutine.
func (g *Group) IsLost(d *engine.Damage) bool {
	return g.repairer.losses.ByKey()[string(d.Key)].Damage != nil
}

// LostStart returns the first few bytes of such a value, as far as two replicas' remains of it agree. No checksum
// vouches for them.
func (g *Group) LostStart(key []byte) []byte { return g.repairer.losses.ByKey()[string(key)].Start }

// LostValues lists them in order.
func (g *Group) LostValues() (lost []*engine.Damage) {
	for _, key := range slices.Sorted(maps.Keys(g.repairer.losses.ByKey())) {
		if d, _ := g.LostValue([]byte(key)); d != nil {
			lost = append(lost, d)
		}
	}
	return lost
}
