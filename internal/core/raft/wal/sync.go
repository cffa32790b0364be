package wal

import (
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs"
)

// Seal returns the work that makes all that has been appended durable, and what to do on the loop
// afterwards. Only one may be under way.
func (s *Log) Seal() (work func() error, done func()) {
	if n := len(s.waiting); n > 0 { // Those before it have ended their segments.
		s.endWrite(&s.waiting[n-1])
	}
	writes, last, lastGap, held := s.waiting, s.last(), s.AtOpen.LastGap, s.Held
	end := Location{Segment: last.number, Offset: last.size}
	purgedThrough := s.purgedThrough
	var free []*segment
	s.waiting, s.retired = nil, slices.DeleteFunc(s.retired, func(seg *segment) bool {
		if held || s.keeps(seg.number) {
			return false
		}
		free = append(free, seg)
		return true
	})
	done = func() {
		s.written = end
		if len(writes) > 0 {
			s.returnBuffer(writes[0].data)
		}
	}
	return func() error {
		s.dropSpares(purgedThrough)
		// In order, so that a segment exists only if all before it are whole.
		for _, w := range writes {
			if err := s.write(w, held); err != nil {
				return err
			}
		}
		s.keepAsSpares(free, max(lastGap, purgedThrough))
		return nil
	}, done
}

func (s *Log) write(w write, held bool) (err error) {
	if w.segment.file == nil {
		w.segment.file, w.segment.length, err = s.create(w.segment.number, held)
		if err != nil {
			return err
		}
	}
	// A sync that makes a file longer also waits for the file system's journal, and so for whatever
	// the store is writing. A new file is therefore grown in strides, with zeros, which read as the end.
	data := w.data
	if end := int64(w.offset) + int64(len(data)); end > w.segment.length {
		data = append(data, make([]byte, s.Growth())...)
		w.segment.length = int64(w.offset) + int64(len(data))
	}
	if _, err := w.segment.file.WriteAt(data, int64(w.offset)); err != nil {
		return err
	}
	return w.segment.file.SyncData()
}

// Growth is how far beyond its last record a file is made longer.
func (s *Log) Growth() int64 { return int64(min(growthBytes, s.SegmentBytes/4)) }

func (s *Log) create(number uint32, held bool) (file vfs.File, length int64, err error) {
	if len(s.spares) > 0 && !held {
		spare := s.spares[0]
		s.spares = s.spares[1:]
		file, length, err = spare.file, spare.length, s.fs.Rename(s.Path(spare.number), s.Path(number))
	} else {
		file, err = s.fs.OpenReadWrite(s.Path(number))
	}
	return file, length, errors.Join(err, durable.SyncFolder(s.fs, s.dir))
}

// keepAsSpares leaves the files under their names, where a restart may read them again to no effect.
// Those up to lastUnfit may be damaged, or are being purged, and are not used again.
func (s *Log) keepAsSpares(free []*segment, lastUnfit uint32) {
	for _, seg := range free {
		if seg.file == nil || seg.number <= lastUnfit {
			s.remove(seg)
		} else {
			s.spares = append(s.spares, seg)
		}
	}
	for ; len(s.spares) > SpareSegments; s.spares = s.spares[1:] {
		s.remove(s.spares[0])
	}
}

// remove deletes a retired segment. One that the disk will not delete costs only its room.
func (s *Log) remove(seg *segment) {
	if err := errors.Join(seg.close(), s.fs.Remove(s.Path(seg.number)), durable.SyncFolder(s.fs, s.dir)); err != nil {
		s.logger.Warn("a file that the log no longer needs cannot be deleted; the next start tries again", "error", err)
	}
}

// dropSpares comes before a sync writes, since a file that is used again keeps the end of what it had.
func (s *Log) dropSpares(through uint32) {
	var kept []*segment
	for _, spare := range s.spares {
		if spare.number <= through {
			s.remove(spare)
		} else {
			kept = append(kept, spare)
		}
	}
	s.spares = kept
}
