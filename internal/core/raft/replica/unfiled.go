package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/release"
)

// Keys that are about to be destroyed may have the only copy of acknowledged writes:
//
//  1. In a cut, East acknowledges writes until its Raft logs have been trimmed past them. They wait in its outboxes.
//  2. East starts once with its volumes not mounted, and West re-seeds it.
//  3. One real disk is put back. Its replica is of a history that the group has left, and a snapshot replaces it.
//
// The replica cannot keep its keys until the writes are in the ledger, since the leader may need it to commit them. So
// it sets them aside in a file, which outlives the keys. It hands the file's writes to its leader (filing.go), and only
// then deletes the file.

const (
	// unfiledFolder has those files. Each is named for its group, and has a checksum before each write.
	unfiledFolder = "copies/unfiled"
	// searchedFolder has an empty file for each name that SetAsideOnce is done with.
	searchedFolder = "copies/searched"
	// keepFor is how long a replica that could not set its writes aside waits before it tries again.
	keepFor = 10 * second
)

// Auditor is a Rescuer that can tell which writes of one replica another lacks.
type Auditor interface {
	// Holdings runs on the loop, and describes the writes that the state has, in force or in its ledger.
	Holdings() []byte
	// HasGaps reports whether a state with these holdings has gone on without some writes of its own history.
	HasGaps(holdings []byte) bool
	// Lacks reports whether a state with these holdings lacks an entry that keys with this summary have not trimmed.
	Lacks(holdings, summary []byte) bool
	// Owed yields the writes of some old keys that the holdings lack, in the form that Rescue takes. It blocks, and
	// leaves the state machine unfit for anything but Load. It reports whether it has accounted for all that the keys
	// and the entries ever wrote. It goes on past damage that will last, and returns any other error. With each write
	// it gives the Order of the entry by which this region accepted it, or zero if that is not certain.
	Owed(old OldKeys, holdings []byte, yield func(order uint64, write []byte)) (whole bool, _ error)
}

// OldKeys is a replica that is about to be destroyed. The store has its last checkpoint.
type OldKeys struct {
	// Entries follow that checkpoint, and may be applied to Batch, which is never committed. They are nil if they are
	// not known. Each comes with the Order of the first proposal of its Raft entry.
	Entries iter.Seq2[uint64, Entry]
	Batch   storage.Batch
	// Proposals are all that its log has.
	Proposals []Proposal
	// Summary is the checkpoint's, as the log has it.
	Summary []byte
	// Unindexed reports whether the index has been found damaged. SearchLabels yields the values that have labels, in
	// force or not.
	Unindexed    func() bool
	SearchLabels func(yield func(key, value []byte)) error
	// Reassembled says that the checkpoint may have holes (reassemble.go). KeepFiles has the files copied though their
	// index is sound.
	Reassembled bool
	KeepFiles   func()
	// Extents has one for all the keys, unless they were reassembled or their checkpoint cannot be told.
	Extents []*replicapb.Extent
	// Undated says that their checkpoint cannot be told, and that neither the log nor a list of holes says that they
	// were reassembled.
	Undated bool
	// Diverged says that they may have other acknowledged writes than the group has at the same places.
	Diverged bool
	// Level is the data folder's.
	Level release.Level
}

func (er *eraser) holdings() []byte {
	if a, can := er.state.(Auditor); can {
		return a.Holdings()
	}
	return nil
}

// mustKeep reports whether setAsideOwed must come before the keys are destroyed.
func (er *eraser) mustKeep(holdings []byte) bool {
	_, can := er.state.(Auditor)
	return can && er.log.head.Diverged || er.mayOwe(holdings)
}

// mayOwe reports whether the keys may have writes that the holdings lack. Keys of the group's own history have only
// what the group has applied too, so they owe nothing unless it has lost some of that. A reassembly does so if no index
// locates an entry, and cannot yet say which (reassemble.go). So keys whose index is in doubt owe whatever their
// successor is not sure to have.
func (er *eraser) mayOwe(holdings []byte) bool {
	a, can := er.state.(Auditor)
	if er.abandoned() || er.log.head.MayHaveLed {
		return can
	}
	if !can || er.applied.Index == 0 && er.log.last().index == 0 {
		return false
	}
	return a.HasGaps(holdings) || holdings != nil && er.indexInDoubt() && a.Lacks(holdings, er.log.state.GetSummary())
}

// setAsideOwed writes what the keys owe to a file, and keeps a copy of keys that have diverged. The replica
// must be out of Raft and not ready.
func (er *eraser) setAsideOwed(holdings []byte, done func(ok bool)) {
	h, l, owes := er.host, er.log, er.mayOwe(holdings)
	er.whenIdle(func() {
		var ownLog *wal.Fragment
		var kept *replicapb.Kept
		var last position
		if !er.abandoned() {
			er.holder.spoiled, er.holder.rewinding = true, false
			last.index = max(min(l.head.Commit, l.last().index), l.head.BaseIndex)
			last.term, _ = l.Term(last.index) // the log has it
			ownLog = l.from(l.head.BaseIndex + 1)
		} else if i := slices.IndexFunc(l.head.Kept, func(k *replicapb.Kept) bool { return k.Last != nil }); i >= 0 {
			kept = l.head.Kept[i]
			last = position{kept.Last.Term, kept.Last.Index}
		}
		reader := h.logs.Reader()
		file := h.newUnfiled(er.id)
		diverged := l.head.Diverged
		whole, keep := false, diverged
		infix := unindexedInfix
		if diverged {
			infix = divergedInfix
		}
		unindexed, reassembled := "", l.state.GetReassembled()
		old := OldKeys{Summary: l.state.GetSummary(), Unindexed: er.indexDamaged, SearchLabels: er.searchLabels}
		old.Diverged = l.head.MayHaveLed
		old.Level = h.Level()
		er.keys.Rewind()
		er.occupy(h.m.Go, func() (err error) {
			if !owes {
				unindexed, err = er.copyFiles(followerInfix)
				return err
			}
			var fragments []*wal.Fragment
			if ownLog != nil {
				reader.Fill(ownLog)
				fragments = wal.Readable([]*wal.Fragment{ownLog})
			} else if kept != nil {
				fragments, _ = reader.ReadKept(er.id.inLog(), kept) // what it misses stays kept
			}
			var sources map[uint64]*replicapb.Source
			old.Entries, sources = er.entriesAfterCheckpoint(fragments, last)
			old.Batch = er.keys.Batch()
			saved := savedIn(er.id, er.repairer.savedKeys())
			old.KeepFiles = func() { keep = true }
			old.Reassembled = saved.GetMarker() != nil || saved == nil && er.repairer.savedKeys().MayBeFlagged()
			old.Extents = repair.ExtentsOf(saved, engine.Range{Start: er.id.Prefix(), End: er.id.holesKey()})
			old.Undated = saved == nil && len(old.Summary) > 0 && !reassembled && !awaitsMarker(er.id, er.repairer.savedKeys())
			for _, e := range entriesOf(fragments) {
				order := e.GetIndex() << placeBits
				wal.YieldProposals(e, func(data []byte) bool {
					old.Proposals, order = append(old.Proposals, Proposal{order, data}), order+1
					return true
				})
			}
			whole, err = er.state.(Auditor).Owed(old, holdings, func(order uint64, write []byte) {
				file.addChecked(withSource(write, sources[order>>placeBits]))
			})
			if err == nil && (keep || !whole && er.repairer.savedKeys().Damaged(nil)) {
				unindexed, err = er.copyFiles(infix)
			}
			return file.finish(err)
		}, func(err error) {
			er.keys.Rewind()
			h.noteKeptFile(unindexed)
			if er.failure = err; err != nil {
				er.logger().Error("could not set aside the writes that only this replica may have; keeping it", "error", err)
				er.retryAt = h.now + keepFor
				done(false)
				return
			}
			if h.noteUnfiled(er.id, file); kept != nil && whole && old.Entries != nil {
				// Its proposals are known by their places now, so they need not be rescued as requests.
				others := slices.DeleteFunc(slices.Clone(l.head.Kept), func(k *replicapb.Kept) bool { return k == kept })
				l.setKept(append(others, &replicapb.Kept{
					Reason: replaced, From: kept.From, To: kept.To, Lineage: kept.Lineage,
				}))
				h.syncer.request()
				h.turnSoon()
			}
			er.setAside = true
			done(true)
		})
	})
}

// entriesAfterCheckpoint returns those that lead from the keys' checkpoint to the last entry of their log. It returns
// nil if one is missing, or if damage had a say in how they were applied. It also names each by its index. It blocks.
//
// Some may never have been committed. Any history that parts from them has a Branch or a Restart there, so the state
// machine does not take what it makes of them for what it made of others.
func (er *eraser) entriesAfterCheckpoint(
	fragments []*wal.Fragment, last position,
) (iter.Seq2[uint64, Entry], map[uint64]*replicapb.Source) {
	applied := &replicapb.Applied{}
	if value, err := er.keys.Get(er.id.appliedKey()); err != nil || applied.UnmarshalVT(value) != nil ||
		applied.Marker != nil {
		return nil, nil
	}
	wal.WidenApplied(applied)
	var entries []*raftpb.Entry
	for last.index > applied.Index {
		i := slices.IndexFunc(fragments, func(f *wal.Fragment) bool { return f.TermAt(last.index) == last.term })
		if i < 0 || last.term == 0 {
			return nil, nil
		}
		e := fragments[i].Entries[last.index-fragments[i].First]
		if voidIn(e) != nil || nonceIn(e, kindMarker) != 0 {
			return nil, nil
		}
		entries, last = append(entries, e), position{fragments[i].TermFollowedBy(last.index), last.index - 1}
	}
	if last != (position{applied.Term, applied.Index}) {
		return nil, nil
	}
	return func(yield func(uint64, Entry) bool) {
		job := &applyJob{group: er.Group, applied: applied.CloneVT()}
		for _, e := range slices.Backward(entries) {
			if !job.take(e, func(taken Entry) bool { return yield(e.GetIndex()<<placeBits, taken) }) {
				return
			}
		}
	}, sourcesOf(applied, entries)
}

// SetAsideOnce makes the writes that fill yields durable, to be handed to the group's leader. It does nothing if this
// node has done so under that name. It is for StateMachine.Load and Apply, and blocks.
func (g *Group) SetAsideOnce(name string, fill func(yield func(write []byte))) error {
	return g.setAsideOnce(name, func(file *fieldFile) error { fill(file.addChecked); return nil })
}

// SetAsideIfRoom is SetAsideOnce for a caller that can do without. It keeps nothing if fill fails, or if the writes
// would take room that the node has promised. It is safe from any goroutine.
func (g *Group) SetAsideIfRoom(name string, fill func(yield func(write []byte)) error) error {
	return g.setAsideOnce(name, func(file *fieldFile) error {
		return fill(func(write []byte) {
			if file.err != nil {
				return
			}
			// Other groups may be doing the same, so each write takes its room before it looks.
			if g.host.receivedBytes.Add(int64(len(write))); g.host.Room().Deletes < 0 {
				file.err = errNoRoom
			}
			file.addChecked(write)
		})
	})
}

func (g *Group) setAsideOnce(name string, fill func(*fieldFile) error) error {
	h := g.host
	searched := &fieldFile{fs: h.folder.FS, path: h.folder.Path(fmt.Sprintf("%s/%d-%s", searchedFolder, g.id, name))}
	if _, err := h.folder.FS.Stat(searched.path); err == nil {
		return nil
	}
	file := h.newUnfiled(g.id)
	if err := file.finish(fill(file)); err != nil {
		return err
	}
	h.newlyUnfiled.add(func() { h.noteUnfiled(g.id, file) })
	searched.create()
	return searched.finish(nil)
}

// newlyUnfiled tells the loop of the files that workers have written.
type newlyUnfiled struct {
	sync.Mutex
	notes []func()
}

func (n *newlyUnfiled) add(note func()) {
	n.Lock()
	defer n.Unlock()
	n.notes = append(n.notes, note)
}

// run runs once a tick.
func (n *newlyUnfiled) run() {
	n.Lock()
	defer n.Unlock()
	for _, note := range n.notes {
		note()
	}
	n.notes = nil
}

// newUnfiled is safe from any goroutine.
func (h *Host) newUnfiled(id GroupID) *fieldFile {
	return &fieldFile{fs: h.folder.FS, path: h.unfiledPath(id, h.lastUnfiled.Add(1))}
}

func (h *Host) unfiledPath(id GroupID, number uint64) string {
	return h.folder.Path(fmt.Sprintf("%s/%d-%010d", unfiledFolder, id, number))
}

func (h *Host) noteUnfiled(id GroupID, file *fieldFile) {
	if file.file != nil {
		h.unfiled[id] = append(h.unfiled[id], file.path)
		h.rota.StirAll()
	}
}

// findUnfiled lists the files that an earlier process has left. It blocks.
func (h *Host) findUnfiled() error {
	folder := h.folder.Path(unfiledFolder)
	names, err := h.folder.FS.List(folder)
	h.unfiled = map[GroupID][]string{}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var id GroupID
		var number uint64
		path := filepath.Join(folder, name)
		if _, bad := fmt.Sscanf(name, "%d-%d", &id, &number); bad == nil && path == h.unfiledPath(id, number) {
			h.unfiled[id] = append(h.unfiled[id], path)
			h.lastUnfiled.Store(max(h.lastUnfiled.Load(), number))
		} else if strings.Contains(name, unindexedInfix) {
			h.noteKeptFile(path)
		} else if filepath.Ext(name) == unfinished {
			err = errors.Join(err, h.folder.FS.Remove(path)) // Its writes are still where they were.
		}
	}
	return err
}
