package wal

import "slices"

const (
	// The log is cut back to keptSegments' worth of bytes when it has grown by retiredAtOnce more.
	KeptSegments  = 6
	retiredAtOnce = 2
	// MostSegments bounds the short ones too, of which every start leaves one.
	MostSegments = 32
)

func (s *Log) UsualBytes() int64 { return KeptSegments * int64(s.SegmentBytes) }

// Surplus returns the newest segment that is to go unless a follower needs it, and whether it is time.
func (s *Log) Surplus(keepBytes int64) (through uint32, due bool) {
	if s.Fresh < retiredAtOnce*int(s.SegmentBytes) && len(s.segments) <= MostSegments {
		return 0, false
	}
	through = s.NewestBeyond(keepBytes)
	if extra := len(s.segments) - (MostSegments - retiredAtOnce); extra > 0 {
		through = max(through, min(s.segments[extra-1].number, s.written.Segment-1))
	}
	return through, through >= s.segments[0].number
}

// NewestBeyond returns the newest written segment that has at least so many bytes after it, or zero.
func (s *Log) NewestBeyond(bytes int64) uint32 {
	var newer int64
	for _, seg := range slices.Backward(s.segments) {
		if seg.number < s.written.Segment && newer >= bytes {
			return seg.number
		}
		newer += int64(seg.size)
	}
	return 0
}

// Retire lets the segments be reused, once the heads that no longer need them are durable, and none keeps them
// (replica/kept.go).
func (s *Log) Retire(through uint32) {
	s.writeEmptyRecord(recordRetired, GroupID(through))
	n := through + 1 - s.segments[0].number
	s.retired = append(s.retired, s.segments[:n]...)
	s.segments = s.segments[n:]
}

// FirstSegment returns the number of the oldest segment that is not retired.
func (s *Log) FirstSegment() uint32 { return s.segments[0].number }

// LastSegment returns the number of the segment that is being written.
func (s *Log) LastSegment() uint32 { return s.last().number }

func (s *Log) last() *segment { return s.segments[len(s.segments)-1] }

// RetiredCount returns how many retired segments have yet to be freed.
func (s *Log) RetiredCount() int { return len(s.retired) }

// BytesThrough returns the size of the segments up to one, which retiring them would free.
func (s *Log) BytesThrough(through uint32) (bytes int64) {
	for _, seg := range s.segments[:through+1-s.FirstSegment()] {
		bytes += int64(seg.size)
	}
	return bytes
}

// Purge begins a new segment. The files of those before it are deleted when they are retired, and not written over.
// It returns the number of the last of those.
func (s *Log) Purge() uint32 {
	last := s.last()
	s.purgedThrough = last.number
	s.startSegment(last.number+1, last)
	return last.number
}

// PurgedThrough returns what Purge last returned, or zero.
func (s *Log) PurgedThrough() uint32 { return s.purgedThrough }
