package follow

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
)

// spareFor is how long a file stays once its chain does without it, unless its room is needed. A restore may be
// reading it from a bucket.
const spareFor = 5 * time.Minute

// tidy merges a generation's files, deletes those that are spare, and looks for any that are missing or are not its own.
func (r *recorder) tidy(ctx context.Context) error {
	spareSince := map[folder.Name]time.Time{}
	var failed time.Time
	for pause(ctx, reviewPeriod) {
		err := r.review(spareSince)
		failedLately := time.Since(failed) < attemptsAWarning*filePeriod
		if err == nil && !failedLately {
			err = r.merge(ctx)
		}
		if hole, isHole := errors.AsType[*folder.Hole](err); isHole {
			r.suspects.Store(hole.File, true)
			return hole
		}
		if errors.Is(err, ErrTaken) {
			return ErrTaken
		}
		if err != nil && ctx.Err() == nil && !failedLately {
			r.failed("the archive's files cannot be tidied just now: %v", err)
			failed = time.Now()
		}
	}
	return nil
}

func (r *recorder) files() folder.Chain {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.chain)
}

func (r *recorder) review(spareSince map[folder.Name]time.Time) error {
	chain := r.files()
	listed, err := r.list()
	if err != nil || chain.Last() == nil {
		return err
	}
	for _, link := range chain {
		if link.File != nil && !listed[link.File.Name] {
			return &folder.Hole{File: link.File.Name.String()}
		}
		if link.File != nil {
			delete(listed, link.File.Name)
		}
	}
	if len(chain.Unbroken()) < len(chain) {
		return nil // A damaged file is in no chain here, and still serves the tenants whose blocks are sound.
	}
	for name := range listed {
		switch since, known := spareSince[name]; {
		case name.Number > chain.Last().Name.Number: // It has been written since the chain was looked at.
		case chain.Last().Frozen(name):
		case !known && !r.lacksRoom.Load():
			spareSince[name] = time.Now()
		case time.Since(since) >= spareFor || r.lacksRoom.Load():
			if err := r.remove(name); err != nil {
				return err
			}
			delete(spareSince, name)
		}
	}
	return nil
}

// list returns the generation's files. One with a number that this writer has not reached is another writer's.
func (r *recorder) list() (map[folder.Name]bool, error) {
	generations, err := folder.List(r.Dir)
	r.mu.Lock()
	defer r.mu.Unlock()
	listed := map[folder.Name]bool{}
	for _, g := range generations {
		if g.ID() != r.id {
			continue
		}
		if g.LastNumber() > r.number {
			return nil, ErrTaken
		}
		for _, name := range g {
			listed[name] = true
		}
	}
	return listed, err
}

func (r *recorder) remove(name folder.Name) error {
	err := os.Remove(filepath.Join(r.Dir, name.String()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// merge makes all that are due.
func (r *recorder) merge(ctx context.Context) error {
	for parts := r.files().NextMerge(); parts != nil; parts = r.files().NextMerge() {
		if err := r.remove(folder.MergedName(parts)); err != nil { // A kill may have left its beginning.
			return err
		}
		merged, err := folder.Merge(ctx, r.Dir, parts)
		if err != nil {
			return err
		}
		r.mu.Lock()
		r.chain = r.chain.Replace(parts, merged)
		r.mu.Unlock()
	}
	return nil
}
