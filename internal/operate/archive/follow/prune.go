package follow

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
)

func (f *Follower) prunePeriod() time.Duration { return min(reviewPeriod, f.Keep/100) }

// prune deletes the generations that would be older than Keep by its next call, of those before the oldest that runs.
// One that went on for long, as after a stop, stays until no time within the archive's promised reach needs it.
func (f *Follower) prune(oldestRunning uint64) {
	now, known := f.calendar.earliest()
	generations, err := folder.List(f.Dir)
	if !known || err != nil { // A recorder reports a folder that cannot be listed.
		return
	}
	expired, reach := 0, (f.Keep - f.Keep/generationsKept).Milliseconds()
	for i, g := range generations {
		if g.ID() >= oldestRunning {
			break
		}
		last := f.lastOf(g)
		if last == nil { // It goes with the next.
			continue
		}
		if now-last.Started < (f.Keep-f.prunePeriod()).Milliseconds() || now-f.neededUntil(last, generations[i+1:]) < reach {
			break
		}
		expired = i + 1
	}
	if expired == 0 {
		return
	}
	spared := f.lastCopies(generations, oldestRunning)
	for _, g := range generations[:expired] {
		if spared[g.ID()] {
			continue
		}
		for _, name := range slices.Backward(g) { // What a crash leaves is then a whole beginning.
			if err := os.Remove(filepath.Join(f.Dir, name.String())); err != nil {
				f.failed("an old file cannot be deleted: %v", err)
				return
			}
		}
		delete(f.ended, g.ID())
	}
}

// lastCopies returns the generations that have a tenant which all later ones leave out for a damaged record. The
// archive may have the only sound version of that record.
func (f *Follower) lastCopies(generations []folder.Generation, oldestRunning uint64) map[uint64]bool {
	spared := map[uint64]bool{}
	var lacking map[string]int64
	isNewest := true
	for _, g := range slices.Backward(generations) {
		last := f.ended[g.ID()]
		if last == nil || g.ID() >= oldestRunning {
			last, _ = folder.Newest(f.Dir, g)
		}
		if last == nil || last.Copied == 0 {
			continue
		}
		if isNewest {
			lacking = maps.Clone(last.Damaged)
		}
		isNewest = false
		for tenant := range lacking {
			if wholeUntil, leftOut := last.Damaged[tenant]; !leftOut || wholeUntil != 0 {
				spared[g.ID()] = true
				delete(lacking, tenant)
			}
		}
	}
	return spared
}

// neededUntil takes a generation's last file, and returns the latest time that no later generation has.
func (f *Follower) neededUntil(last *folder.File, later []folder.Generation) int64 {
	if len(later) > 0 {
		if next, _ := folder.Newest(f.Dir, later[0]); next != nil && last.Reaches(next.Summary) {
			return next.Copied
		}
	}
	return last.Through()
}

// lastOf takes a generation that has ended, and returns nil if it has no sound file.
func (f *Follower) lastOf(g folder.Generation) *folder.File {
	if f.ended[g.ID()] == nil {
		f.ended[g.ID()], _ = folder.Newest(f.Dir, g)
	}
	return f.ended[g.ID()]
}
