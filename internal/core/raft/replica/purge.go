package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/storage/durable"
)

// What a state machine deletes stays in the node's files for a while: in the store until a compaction comes to it, and
// in the log until that has been written over, which on an idle node is never. A purge ends that, in three steps:
//
//  1. A checkpoint takes the deletions to the store, and leaves the log's entries unneeded.
//  2. Compaction empties every segment of the replica's store. The node begins a new file of its log, and deletes all
//     the others as soon as no follower and no repair needs them.
//  3. When those files are gone, the replica records that, so that a restart does not begin again.
//
// Each replica sees to this by itself. So does one that was away, or is back on an old disk, once it has caught up.
//
// Nobody asks for a purge when a document is deleted, nor tells a returning node of a group that has left it. So every
// node also purges its log from time to time.

const (
	// firstLogPurge leaves a repair time to search the log that the node started with.
	firstLogPurge = 3600 * second
	logPurgeEvery = 12 * firstLogPurge
)

// purgedFolder has, for each group, the last ticket that its files here were purged for.
const purgedFolder = "copies/purged"

// Purger is a state machine that may want what it has deleted gone from the files.
type Purger interface {
	// PurgeTicket runs on the loop. Each new ticket calls for a purge, and nil for none.
	PurgeTicket() []byte
}

// purger takes a replica's files through one purge at a time.
type purger struct {
	*Group
	// purgedFor is the ticket that is recorded, once that has been read.
	purgedFor  []byte
	ticketRead bool
	// purging is the ticket of the purge that is under way, which the state had at an index.
	purging   []byte
	purgeFrom uint64
	// logThrough is the log's last segment that must go. It is zero until the checkpoint is durable.
	logThrough uint32
	onWorker   bool
	// copiesDroppedAt is the index at which last copies were deleted. Only a later checkpoint is sure to have that.
	copiesDroppedAt uint64
}

// tendPurge runs once a second.
func (pu *purger) tendPurge() {
	state, can := pu.state.(Purger)
	if !can || pu.onWorker {
		return
	}
	switch {
	case !pu.status.Ready || pu.applied.Index < pu.purgeFrom:
		pu.purging, pu.purgeFrom = nil, 0
	case pu.purging == nil:
		pu.beginPurge(state.PurgeTicket())
	case pu.checkpointer.saved < pu.purgeFrom:
		if !pu.checkpointer.saving && !pu.checkpointer.awaitsRoom() {
			pu.host.save(pu.Group)
		}
	case pu.logThrough == 0:
		pu.repairer.savedKeys().Purge()
		pu.logThrough = pu.host.purgeLog()
	default:
		pu.finishPurge()
	}
}

func (pu *purger) ticketPath() string {
	return pu.host.folder.Path(fmt.Sprintf("%s/%d", purgedFolder, pu.id))
}

// forgetPurge runs on a worker, as the replica is erased. Its group may have gone back to before the deletion, so that
// the successor logs the same documents again, and then comes to the same ticket.
func (pu *purger) forgetPurge() error {
	disk := pu.host.folder.FS
	if _, err := disk.Stat(pu.ticketPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(disk.Remove(pu.ticketPath()), durable.SyncFolder(disk, pu.host.folder.Path(purgedFolder)))
}

func (pu *purger) beginPurge(ticket []byte) {
	switch {
	case ticket == nil || bytes.Equal(ticket, pu.purgedFor):
	case pu.ticketRead && pu.repairer.loadedStandIns:
		pu.beginWithoutLastCopies(ticket)
	case pu.ticketRead:
		pu.awaitCheckpoint(ticket)
	default:
		var recorded []byte
		pu.onWorker = true
		pu.host.offLoop(func() (err error) {
			recorded, err = durable.ReadFile(pu.host.folder.FS, pu.ticketPath())
			return err
		}, func(error) { // A ticket that cannot be read costs only another purge.
			pu.onWorker, pu.ticketRead = false, true
			pu.purgedFor = recorded
		})
	}
}

func (pu *purger) awaitCheckpoint(ticket []byte) {
	pu.purging, pu.purgeFrom = ticket, pu.applied.Index
	pu.logThrough = 0
}

// beginWithoutLastCopies begins a purge only if every last copy is still needed. Otherwise it deletes the others, which
// may be of what is to be purged, and is called again.
func (pu *purger) beginWithoutLastCopies(ticket []byte) {
	if pu.applied.Index == pu.copiesDroppedAt {
		return
	}
	state, keys := pu.state, pu.keys.Snapshot()
	isCurrent := func() bool { return pu.state == state && pu.status.Ready && !pu.snapshotter.installing }
	var needless []string
	pu.onWorker = true
	pu.host.offLoop(func() (err error) {
		defer keys.Close()
		needless, err = pu.id.needlessLastCopies(keys, state.(StandInKeeper))
		return err
	}, func(err error) {
		pu.onWorker = false
		switch {
		case err != nil || !isCurrent():
		case len(needless) == 0:
			pu.awaitCheckpoint(ticket)
		default:
			pu.checkpointer.settle(func() {
				if isCurrent() {
					pu.deleteLastCopies(needless)
				}
			})
		}
	})
}

func (pu *purger) deleteLastCopies(keys []string) {
	b := pu.keys.Batch()
	for _, key := range keys {
		b.Delete([]byte(key))
	}
	b.Commit()
	pu.copiesDroppedAt = pu.applied.Index
}

// finishPurge records the ticket if the files are gone.
func (pu *purger) finishPurge() {
	h, keys := pu.host, pu.repairer.savedKeys()
	ticket := pu.purging
	logThrough := pu.logThrough
	logs := h.logs.Files
	gone := false
	pu.onWorker = true
	h.offLoop(func() error {
		storeGone, storeErr := keys.Purged()
		logGone, logErr := logs.Purged(logThrough)
		gone = storeGone && logGone
		if !gone {
			return errors.Join(storeErr, logErr)
		}
		made := durable.MakeFolder(h.folder.FS, h.folder.Path(purgedFolder))
		return errors.Join(made, durable.WriteFile(h.folder.FS, pu.ticketPath(), ticket))
	}, func(err error) {
		pu.onWorker = false
		if err != nil {
			pu.logger().Warn("a purge could not be finished, and will be tried again", "error", err)
		} else if gone {
			pu.purgedFor, pu.purging = ticket, nil
		}
	})
}

// purgeOldLog runs once a second. It waits while a recovery may need the log, and for room for its checkpoints.
func (h *Host) purgeOldLog() {
	if h.now >= max(h.purgeLogAt, firstLogPurge) && h.Ready() && !h.pressure.Load().DiskFull {
		h.purgeLogAt = h.now + logPurgeEvery
		h.purgeLog()
	}
}

// purgeLog has all the files go that the log has now, and returns the number of the last.
func (h *Host) purgeLog() uint32 {
	last := h.logs.Purge()
	h.syncer.request()
	h.turnSoon()
	return last
}

// CheckPurged says why the node's files may still have what a group has deleted, in words that follow the node's name,
// or says nothing. If the node has a replica, covers is asked whether the ticket that it last purged for will do.
// Otherwise only the log can have anything, and the node purges that now.
func (h *Host) CheckPurged(id GroupID, covers func(ticket []byte) bool, done func(obstacle string)) {
	const notYet = "has yet to purge its files"
	var logThrough uint32
	if g := h.groups[id]; g == nil {
		logThrough = max(h.leftAt[id], h.logs.AtOpen.End.Segment)
	} else if !g.status.Ready || !covers(g.purger.purgedFor) {
		done(notYet)
		return
	}
	if h.logs.PurgedThrough() < logThrough {
		h.purgeLog()
	}
	if logThrough != 0 { // Any file that was begun before that may be an older one under a new name.
		logThrough = h.logs.PurgedThrough()
	}
	logs, obstacle := h.logs.Files, notYet
	h.offLoop(func() error {
		gone, err := logs.Purged(logThrough)
		if gone {
			obstacle, err = keptCopies(h.folder, id)
		}
		return err
	}, func(err error) {
		if err != nil {
			obstacle = "cannot list its files: " + err.Error()
		}
		done(obstacle)
	})
}

// keptCopies tells of a file that a repair has copied a group's writes to, if there is one. It blocks.
func keptCopies(f *folder.Folder, id GroupID) (obstacle string, _ error) {
	for _, dir := range []string{unfiledFolder, unindexedFolder, preservedFolder} {
		names, err := f.FS.List(f.Path(dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			kept := filepath.Join(dir, name)
			if strings.HasPrefix(name, fmt.Sprintf("%d-", id)) && !isEmptyFile(f, kept) {
				return "keeps " + kept + ", which may have its documents; see docs/runbooks/damaged-data.md", nil
			}
		}
	}
	return "", nil
}

// isEmptyFile blocks. An operator empties a preserved log, since one that is missing is written again.
func isEmptyFile(f *folder.Folder, name string) bool {
	info, err := f.FS.Stat(f.Path(name))
	return err == nil && !info.IsDir() && info.Size() == 0
}
