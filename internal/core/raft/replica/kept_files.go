package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// Damage can leave acknowledged writes in files that no node can read them from (unindexed.go, reassemble.go,
// preserve.go). No node deletes those. Until an operator takes one away or empties it, an alarm names it, and its
// shard's ledger is not called complete.

// KeptFile is such a file, or a folder of them. Its name begins with its group.
type KeptFile struct {
	Group GroupID
	Path  string
	// IsLog says that it is a copy of a Raft log, which the node would make again if it were missing.
	IsLog bool
	// Diverged says that it has a replica which differed from the others.
	Diverged bool
	// OnlyEvidence says that the replica had no write of its own. The ledger is complete without it.
	OnlyEvidence bool
}

// KeptFiles returns those that this node has.
func (h *Host) KeptFiles() []KeptFile { return slices.Clone(h.keptFiles) }

// Keeping returns the groups of those that may have the only copy of a write.
func (h *Host) Keeping() (ids []GroupID) {
	for _, f := range h.keptFiles {
		if !f.OnlyEvidence {
			ids = append(ids, f.Group)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (h *Host) noteKeptFile(path string) {
	f := KeptFile{Path: path, IsLog: filepath.Dir(path) == h.folder.Path(preservedFolder)}
	f.Diverged = strings.Contains(filepath.Base(path), divergedInfix)
	f.OnlyEvidence = strings.Contains(filepath.Base(path), followerInfix)
	_, err := fmt.Sscanf(filepath.Base(path), "%d-", &f.Group)
	if err == nil && !slices.Contains(h.keptFiles, f) {
		h.keptFiles = append(h.keptFiles, f)
	}
}

// noteIfKept is for a worker that may have made one. It blocks.
func (h *Host) noteIfKept(path string) {
	if !h.isGivenUp(path) {
		h.newlyUnfiled.add(func() { h.noteKeptFile(path) })
	}
}

// isGivenUp reports whether nothing is at a path, or an empty file. It blocks.
func (h *Host) isGivenUp(path string) bool {
	info, err := h.folder.FS.Stat(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() && info.Size() == 0
}

// findKeptFiles notes those that an earlier process has left in a folder. It blocks.
func (h *Host) findKeptFiles(folder string) error {
	names, err := h.folder.FS.List(h.folder.Path(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := filepath.Join(h.folder.Path(folder), name)
		if filepath.Ext(name) != unfinished && !h.isGivenUp(path) {
			h.noteKeptFile(path)
		}
	}
	return err
}

// tendKeptFiles forgets those that an operator has given up.
func (h *Host) tendKeptFiles() {
	if len(h.keptFiles) == 0 || h.checkingKeptFiles {
		return
	}
	h.checkingKeptFiles = true
	gone := h.KeptFiles()
	h.offLoop(func() error {
		gone = slices.DeleteFunc(gone, func(f KeptFile) bool { return !h.isGivenUp(f.Path) })
		return nil
	}, func(error) {
		h.checkingKeptFiles = false
		h.keptFiles = slices.DeleteFunc(h.keptFiles, func(f KeptFile) bool { return slices.Contains(gone, f) })
	})
}
