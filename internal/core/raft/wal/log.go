package wal

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/vfs"
)

// Log is an open log. It belongs to the node's loop, but for Files and AppendedBytes.
type Log struct {
	Files
	AtOpen Findings
	// SegmentBytes is the size at which a segment is ended.
	SegmentBytes uint32
	// Fresh counts the bytes appended since the owner last reset it, which it does when it retires segments.
	Fresh int
	// Held says that retired files and spares must stay as they are, since a repair may yet search them.
	Held bool

	logger   *slog.Logger
	segments []*segment // oldest first, numbered without gaps
	waiting  []write    // for the next sync
	buffers  [][]byte   // of writes that are done, for the next; one is filled while another is synced
	labelled []byte     // the data of the entry that is being written
	retired  []*segment // to become spares after the next sync in which no head keeps them
	written  Location
	appended atomic.Int64

	kept map[GroupID][]*replicapb.Kept // as the latest heads have it
	// purgedThrough is the last segment whose file must be deleted, and not written over. See Purge.
	purgedThrough uint32

	spares []*segment // oldest first; only a sync touches them
}

const (
	// RecordHeader is the size of the checksum and the length that begin each record.
	RecordHeader = 12
	// SpareSegments is how many retired files are kept, to be written over.
	SpareSegments = 3
	growthBytes   = 256 << 10
	// reusedBufferBytes bounds the buffers that are used again.
	reusedBufferBytes = 512 << 10
)

type segment struct {
	number uint32
	size   uint32
	salt   uint64
	// Only a sync sets these.
	file   vfs.File
	length int64
}

// seedAt returns the seed of the checksum of the record at an offset.
func (s *segment) seedAt(offset uint32) uint64 {
	if offset == 0 {
		return uint64(s.number)
	}
	return s.salt
}

// close allows for a file that has yet to be created.
func (s *segment) close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

type write struct {
	segment *segment
	offset  uint32
	data    []byte
}

// WriteEntry also records the term of the entry before, by which a start can tell what a fragment follows. See
// replica/gap.go.
func (s *Log) WriteEntry(id GroupID, e *raftpb.Entry, termBefore uint64) Location {
	return s.writeEntryAs(recordEntry, id, e, termBefore)
}

func (s *Log) writeEntryAs(kind uint64, id GroupID, e *raftpb.Entry, termBefore uint64) Location {
	return s.record(kind, id, func(b []byte) []byte {
		if cap(s.labelled) > reusedBufferBytes {
			s.labelled = nil
		}
		s.labelled = appendLabelled(s.labelled[:0], id, e)
		sealLabels(s.labelled, s.last().salt)
		b = codec.AppendNumbers(b, e.GetIndex())
		b = AppendEntry(b, &raftpb.Entry{Term: e.Term, Type: e.Type, Data: s.labelled})
		return codec.AppendNumbers(b, termBefore)
	})
}

// WriteKept writes an entry that is no part of the group's log. Only ReadKept finds it.
func (s *Log) WriteKept(id GroupID, e *raftpb.Entry, termBefore uint64) Location {
	return s.writeEntryAs(recordKept, id, e, termBefore)
}

// WriteHead also drops the group's entries up to the head's base, and keeps the segments that the head lists.
func (s *Log) WriteHead(id GroupID, head *replicapb.Head) {
	s.kept[id] = head.Kept
	s.record(recordHead, id, func(b []byte) []byte { return codec.Append(b, head) })
}

// Clear drops all a group's entries.
func (s *Log) Clear(id GroupID) { s.writeEmptyRecord(recordClear, id) }

// Erase drops a group, with its head.
func (s *Log) Erase(id GroupID) {
	s.writeEmptyRecord(recordErase, id)
	delete(s.kept, id)
}

// WritePadding puts the next record in another sector than the last, unless segments are too small to afford that.
func (s *Log) WritePadding() {
	if s.SegmentBytes >= 256*SectorBytes {
		s.record(recordPadding, 0, func(b []byte) []byte { return append(b, make([]byte, SectorBytes)...) })
	}
}

func (s *Log) writeEmptyRecord(kind uint64, id GroupID) {
	s.record(kind, id, func(b []byte) []byte { return b })
}

func (s *Log) record(kind uint64, id GroupID, fields func([]byte) []byte) Location {
	last := s.last()
	if last.size >= s.SegmentBytes {
		last = s.startSegment(last.number+1, last)
	}
	if n := len(s.waiting); n == 0 || s.waiting[n-1].segment != last {
		s.waiting = append(s.waiting, write{segment: last, offset: last.size, data: s.takeBuffer()})
	}
	at := s.appendRecord(&s.waiting[len(s.waiting)-1], kind, id, fields)
	s.Fresh += int(at.Size)
	return at
}

func (s *Log) takeBuffer() (buffer []byte) {
	if n := len(s.buffers); n > 0 {
		buffer = s.buffers[n-1]
		s.buffers = slices.Delete(s.buffers, n-1, n)
	}
	return buffer
}

// returnBuffer keeps a larger one the more memory the node has. In an overload it would otherwise grow one from
// nothing for each sync, just when it has least time.
func (s *Log) returnBuffer(buffer []byte) {
	if cap(buffer) <= max(reusedBufferBytes, int(s.SegmentBytes/4)) {
		s.buffers = append(s.buffers, buffer[:0])
	}
}

func (s *Log) appendRecord(w *write, kind uint64, id GroupID, fields func([]byte) []byte) Location {
	last, start := w.segment, len(w.data)
	w.data = fields(codec.AppendNumbers(append(w.data, make([]byte, RecordHeader)...), kind, uint64(id)))

	record := w.data[start:]
	binary.LittleEndian.PutUint32(record[8:], uint32(len(record)-RecordHeader))
	binary.LittleEndian.PutUint64(record, xxh3.HashSeed(record[8:], last.seedAt(last.size)))
	at := Location{last.number, last.size, uint32(len(record))}
	last.size += at.Size
	s.appended.Add(int64(len(record)))
	return at
}

// startSegment is given the last segment that has any record.
func (s *Log) startSegment(number uint32, after *segment) *segment {
	next := &segment{number: number, salt: saltOf(s.secret, number)}
	s.segments = append(s.segments, next)
	s.record(recordStart, 0, func(b []byte) []byte {
		return codec.AppendNumbers(b, uint64(after.size), s.secret, uint64(number-after.number),
			s.AtOpen.verdictOn(after.number))
	})
	return next
}

// AppendedBytes returns how much has been appended since the log was opened.
func (s *Log) AppendedBytes() int64 { return s.appended.Load() }

// Written returns the location before which every record can be read from its file.
func (s *Log) Written() Location { return s.written }

// Readable reports whether a record has reached its file.
func (s *Log) Readable(at Location) bool {
	return at.Segment < s.written.Segment || at.Segment == s.written.Segment && at.Offset < s.written.Offset
}

// Close closes the files, and syncs nothing.
func (s *Log) Close() error { return closeAll(slices.Concat(s.spares, s.retired, s.segments)) }

func closeAll(segments []*segment) (err error) {
	for _, seg := range segments {
		err = errors.Join(err, seg.close())
	}
	return err
}
