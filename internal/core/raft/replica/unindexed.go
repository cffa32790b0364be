package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Keys that have lost their index, or a page of it, cannot say all that they owe (unfiled.go). Their segments are
// searched for the values that have labels. What is left of other writes may be there too, so the segments are also
// copied before the keys are destroyed. No node reads or deletes the copy, and an alarm names it until it is taken
// away.

// unindexedInfix is in the name of each such copy, after its group. They are folders in unfiledFolder.
const unindexedInfix = "-unindexed-"

// indexInDoubt also holds while a scrub is yet to tell.
func (er *eraser) indexInDoubt() bool {
	keys := er.repairer.savedKeys()
	return keys.Unchecked() || keys.Damaged(nil)
}

func (er *eraser) indexDamaged() bool { return er.repairer.savedKeys().Damaged(nil) }

// searchLabels blocks.
func (er *eraser) searchLabels(yield func(key, value []byte)) error {
	return er.repairer.savedKeys().SearchLabels(yield)
}

// copyFiles returns the copy's folder, or nothing if there are no files. It blocks.
func (er *eraser) copyFiles() (string, error) {
	return er.repairer.savedKeys().CopyFiles(er.host.folder.path(fmt.Sprintf("%s/%d%s", unfiledFolder, er.id,
		unindexedInfix)))
}

func (h *Host) noteUnindexed(dir string) {
	if dir != "" && !slices.Contains(h.unindexed, dir) {
		h.unindexed = append(h.unindexed, dir)
	}
}

// Unindexed returns the folders with files that may have writes which are neither in force nor in the ledger.
func (h *Host) Unindexed() []string { return slices.Clone(h.unindexed) }

// tendUnindexed forgets the folders that have been taken away.
func (h *Host) tendUnindexed() {
	if len(h.unindexed) == 0 || h.checkingUnindexed {
		return
	}
	h.checkingUnindexed = true
	dirs := h.Unindexed()
	h.offLoop(func() error {
		dirs = slices.DeleteFunc(dirs, func(dir string) bool {
			_, err := h.folder.fs.Stat(dir)
			return !errors.Is(err, fs.ErrNotExist)
		})
		return nil
	}, func(error) {
		h.checkingUnindexed = false
		h.unindexed = slices.DeleteFunc(h.unindexed, func(dir string) bool { return slices.Contains(dirs, dir) })
	})
}
