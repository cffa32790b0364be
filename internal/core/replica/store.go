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

// appliedStates finds every group that has state in the store. If one's cannot be read, it is nil, and damage says why.
func appliedStates(e engine.Engine) (states map[GroupID]*replicapb.Applied, damage map[GroupID]error, _ error) {
	spaces, err := e.Spaces()
	if err != nil {
		return nil, nil, err
	}
	states, damage = map[GroupID]*replicapb.Applied{}, map[GroupID]error{}
	for _, space := range spaces {
		id, applied := GroupID(space), &replicapb.Applied{}
		switch value, err := e.Space(space).Get(id.appliedKey(), nil); {
		case isDamage(err):
			states[id], damage[id] = nil, err
		case err != nil:
			return nil, nil, err
		case value == nil || applied.UnmarshalVT(value) != nil:
			return nil, nil, fmt.Errorf("a bug: group %d has state but no applied index", id)
		default:
			states[id] = applied
		}
	}
	return states, damage, nil
}
