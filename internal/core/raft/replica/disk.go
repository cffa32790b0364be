package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// storedReplica is what the disk holds of one group.
type storedReplica struct {
	log     *raftLog
	applied *replicapb.Applied
	// shortened says that the store was too old for the log, whose entries therefore had to be dropped.
	shortened bool
	// intact says that the watermark has proved the disk current, and that the replica has caught up since it was empty.
	intact bool
	// damage is why the applied index could not be read.
	damage error
}

func (h *Host) emptyReplica(id GroupID) storedReplica {
	return storedReplica{log: newRaftLog(id, h.logs), applied: &replicapb.Applied{}}
}

// openDisk opens the data folder, and returns the replicas in order of ID.
func (h *Host) openDisk() (replicas []storedReplica, err error) {
	c := h.config
	if h.folder, err = openFolder(c.FS, c.Dir, identityOf(h.m.Self(), c), c.NewestLevel); err != nil {
		return nil, err
	}
	h.announceLevel()
	if h.reserve, err = releaseReserve(h.folder, c.MemoryBytes); err == nil {
		replicas, err = h.openReplicas()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", c.Dir, err), h.folder.close())
	}
	return replicas, nil
}

// openReplicas opens the store and the log.
func (h *Host) openReplicas() ([]storedReplica, error) {
	f := h.folder
	for _, name := range []string{storeFolder, logFolder} {
		if err := durable.MakeFolder(f.fs, f.path(name)); err != nil {
			return nil, err
		}
	}
	if err := h.findUnfiled(); err != nil {
		return nil, err
	}
	store, logs, err := openLogStore(f.fs, f.path(logFolder), segmentBytes(h.config.MemoryBytes), h.m.Random, h.m.Log())
	if err != nil {
		return nil, err
	}
	h.logs, store.held = store, true // until the first tick has asked
	var saved []engine.SpaceID
	for _, id := range slices.Sorted(maps.Keys(logs)) {
		if logs[id].head.BaseIndex > 0 { // a log is trimmed only behind a checkpoint
			saved = append(saved, id.space())
		}
	}
	if h.store, err = openStore(h.m, f, h.config, saved, store.secret, h.spareForCompaction); err != nil {
		return nil, errors.Join(err, h.logs.close())
	}
	states, damage, err := appliedStates(h.store.Engine())
	if err != nil {
		return nil, errors.Join(err, h.logs.close(), h.store.Engine().Close())
	}
	return h.pair(logs, states, damage), nil
}

// pair makes a replica of every group that has a log or a state. A crash may have left it only one.
func (h *Host) pair(logs map[GroupID]*raftLog, states map[GroupID]*replicapb.Applied, damage map[GroupID]error) (replicas []storedReplica) {
	for _, id := range slices.Concat(slices.Collect(maps.Keys(states)), slices.Collect(maps.Keys(h.unfiled))) {
		if logs[id] == nil {
			logs[id] = h.logs.logOfUnseen(id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(logs)) {
		c := storedReplica{log: logs[id], applied: cmp.Or(states[id], &replicapb.Applied{})}
		if c.log.head.Abandoned {
			c.applied = &replicapb.Applied{}
		} else if c.damage = damage[id]; c.damage != nil {
			// The store had reached the log's base at least. Taking it for empty would drop the log.
			c.applied = &replicapb.Applied{Index: c.log.head.BaseIndex, Term: c.log.head.BaseTerm}
			c.applied.Membership, c.applied.Lineage = c.log.state.GetMembership(), c.log.state.GetLineage()
		}
		last := c.log.last().index
		c.log.alignWith(c.applied)
		if c.shortened = c.log.last().index < last; c.shortened {
			c.log.noteForgotten()
		}
		replicas = append(replicas, c)
	}
	return replicas
}

func (h *Host) closeDisk() error {
	return errors.Join(h.logs.close(), h.store.Engine().Close(), h.folder.close())
}
