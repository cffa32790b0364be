package replica

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/machine"
)

// hotShare gives the table of hot values one part in so many of what the store keeps resident. The index has the rest.
const hotShare = 3

// openStore opens what holds every replica's state.
func openStore(
	m machine.Machine, f *folder.Folder, c Config, saved []engine.SpaceID, secret uint64, spare func() int64,
) (*storage.Store, error) {
	unsaved := int64(c.unsavedShare())
	resident := c.MemoryBytes - 2*int64(unsavedShare(c.MemoryBytes))
	e, err := segments.Open(engine.Config{
		FS: f.FS, Dir: f.Path(folder.Store), MemoryBytes: resident, HotBytes: resident / hotShare, UnsavedBytes: unsaved,
		NewJob: c.NewJob, Wall: m.Wall, Log: m.Log(), Saved: saved, Secret: secret, Spare: spare,
		Flags: flagsReassembled, ContentBytes: c.ContentBytes,
		Labelled: func(key []byte) bool {
			id := GroupID(engine.SpaceOf(key))
			return c.Labelled != nil && id != DirectoryGroup && c.Labelled(id, key)
		},
	})
	if err != nil {
		return nil, err
	}
	return storage.NewStore(e, resident/hotShare+c.MoreHotBytes, m.Self().BootID), nil
}

// appliedStates finds every group that has state in the store. If one's cannot be read, it is nil, and damage says why.
func appliedStates(e *segments.Store) (states map[GroupID]*replicapb.Applied, damage map[GroupID]error, _ error) {
	spaces, err := e.Spaces()
	if err != nil {
		return nil, nil, err
	}
	states, damage = map[GroupID]*replicapb.Applied{}, map[GroupID]error{}
	for _, space := range spaces {
		id := GroupID(space)
		states[id], damage[id] = readApplied(id, e.Space(space))
		if damage[id] != nil && !isDamage(damage[id]) {
			return nil, nil, damage[id]
		}
	}
	return states, damage, nil
}

func readApplied(id GroupID, from segments.Reader) (*replicapb.Applied, error) {
	value, err := from.Get(id.appliedKey(), nil)
	if isDamage(err) {
		if spare, _ := from.Get(id.spareAppliedKey(), nil); spare != nil {
			value, err = spare, nil
		}
	}
	if err != nil {
		return nil, err
	}
	applied := &replicapb.Applied{}
	if value == nil || applied.UnmarshalVT(value) != nil {
		return nil, fmt.Errorf("a bug: group %d has state but no applied index", id)
	}
	wal.WidenApplied(applied)
	return applied, nil
}
