package replica

import (
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
)

// holesKey sorts after all the keys of the state machine, and travels with them in a snapshot.
func (id GroupID) holesKey() []byte { return append(id.Prefix(), 0xff) }

// Holes returns nil unless the keys were reassembled and the marker is still to come. It is for StateMachine.Load, and
// blocks.
func (g *Group) Holes() (*repair.Holes, error) {
	value, err := g.keys.Get(g.id.holesKey())
	g.repairer.holes = nil
	if value == nil || err != nil {
		return nil, err
	}
	g.repairer.holes = repair.DecodeHoles(value)
	return g.repairer.holes, nil
}
