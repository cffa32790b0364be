package replica

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/engine/segments"
	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// openStore opens what holds every copy's state.
func openStore(m machine.Machine, f *folder, c Config) (*keyspace.Store, error) {
	unsaved := int64(unsavedShare(c.MemoryBytes))
	e, err := segments.Open(engine.Config{
		FS: f.fs, Dir: f.path(storeFolder), MemoryBytes: c.MemoryBytes - 2*unsaved, UnsavedBytes: unsaved,
		NewJob: c.NewJob, Wall: m.Wall, Log: m.Log(),
	})
	if err != nil {
		return nil, err
	}
	return keyspace.NewStore(e, m.Self().Life), nil
}

// appliedStates finds every group that has state in the store.
func appliedStates(e engine.Engine) (map[GroupID]*replicapb.Applied, error) {
	spaces, err := e.Spaces()
	if err != nil {
		return nil, err
	}
	states := map[GroupID]*replicapb.Applied{}
	for _, space := range spaces {
		id := GroupID(space)
		value, err := e.Space(space).Get(id.appliedKey(), nil)
		if err != nil {
			return nil, err
		}
		if states[id] = (&replicapb.Applied{}); value == nil || states[id].UnmarshalVT(value) != nil {
			return nil, fmt.Errorf("%w: group %d has state but no applied index", engine.ErrDamaged, id)
		}
	}
	return states, nil
}
