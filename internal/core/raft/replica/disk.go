package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs"
)

// storedReplica is what the disk holds of one group.
type storedReplica struct {
	log     *raftLog
	applied *replicapb.Applied
	// shortened says that the store was too old for the log, whose entries therefore had to be dropped.
	shortened bool
	// intact says that the watermark has proved the disk current, and that the replica has caught up since it was
	// empty.
	intact bool
	// damage is why the applied index could not be read.
	damage error
}

func (h *Host) emptyReplica(id GroupID) storedReplica {
	return storedReplica{log: newRaftLog(id, h.logs), applied: &replicapb.Applied{}}
}

func identityOf(self machine.Sender, c Config) folder.Identity {
	return folder.Identity{
		Format: release.Oldest.DiskFormat(), Release: release.Name, Cluster: c.Cluster, Region: self.Site.String(),
		Node: self.Name, Shards: c.Shards,
	}
}

// openDisk opens the data folder, and returns the replicas in order of ID.
func (h *Host) openDisk() (replicas []storedReplica, err error) {
	c := h.config
	h.folder, err = folder.Open(c.FS, c.Dir, identityOf(h.m.Self(), c), c.NewestLevel)
	if err != nil {
		return nil, err
	}
	h.announceLevel()
	h.reserve, err = folder.ReleaseReserve(h.folder, max(c.MemoryBytes/4, int64(mostUnsavedShares*c.LeastUnsavedBytes)))
	if err == nil {
		replicas, err = h.openReplicas()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", c.Dir, err), h.folder.Close())
	}
	return replicas, nil
}

// openReplicas opens the store and the log.
func (h *Host) openReplicas() ([]storedReplica, error) {
	f := h.folder
	for _, name := range []string{folder.Store, folder.Log} {
		if err := durable.MakeFolder(f.FS, f.Path(name)); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(h.findUnfiled(), h.findKeptFiles(unindexedFolder), h.findKeptFiles(preservedFolder)); err != nil {
		return nil, err
	}
	store, logs, err := openLogStore(f.FS, f.Path(folder.Log), segmentBytes(h.config.MemoryBytes), h.m.Random, h.m.Log())
	if err != nil {
		return nil, err
	}
	h.logs, store.Held = store, true // until the first tick has asked
	var saved []engine.SpaceID
	for _, id := range slices.Sorted(maps.Keys(logs)) {
		if logs[id].head.BaseIndex > 0 { // a log is trimmed only behind a checkpoint
			saved = append(saved, id.space())
		}
	}
	h.store, err = openStore(h.m, f, h.config, saved, store.Secret(), h.spareForCompaction)
	if err != nil {
		return nil, errors.Join(err, h.logs.Close())
	}
	states, damage, err := appliedStates(h.store.Engine())
	if err != nil {
		return nil, errors.Join(err, h.logs.Close(), h.store.Engine().Close())
	}
	return h.pair(logs, states, damage), nil
}

// pair makes a replica of every group that has a log or a state. A crash may have left it only one.
func (h *Host) pair(
	logs map[GroupID]*raftLog, states map[GroupID]*replicapb.Applied, damage map[GroupID]error,
) (replicas []storedReplica) {
	for _, id := range slices.Concat(slices.Collect(maps.Keys(states)), slices.Collect(maps.Keys(h.unfiled))) {
		if logs[id] == nil {
			logs[id] = logOfUnseen(id, h.logs)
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
		c.shortened = c.log.last().index < last
		if c.shortened {
			c.log.noteForgotten()
		}
		replicas = append(replicas, c)
	}
	return replicas
}

func (h *Host) closeDisk() error {
	return errors.Join(h.logs.Close(), h.store.Engine().Close(), h.folder.Close())
}

// openLogStore opens the write-ahead log, and returns the log of each group that it has.
func openLogStore(
	fs vfs.FS, dir string, segmentBytes uint32, random func() uint64, logger *slog.Logger,
) (*wal.Log, map[GroupID]*raftLog, error) {
	s, groups, err := wal.Open(fs, dir, segmentBytes, random, logger)
	if err != nil {
		return nil, nil, err
	}
	logs := map[GroupID]*raftLog{}
	for _, g := range groups {
		l := newRaftLog(GroupID(g.ID), s)
		l.head, l.state = g.Head, g.State
		l.slots, l.fragments = g.Slots, g.Fragments
		l.scraps = g.Scraps
		l.join()
		l.recoverFragments()
		if len(g.ToKeep) > 0 {
			l.setKept(slices.Concat(g.ToKeep, l.head.Kept))
		}
		logs[l.id] = l
	}
	return s, logs, nil
}
