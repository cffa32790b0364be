package wal

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
)

// Reader reads entries by their locations, on a worker. It opens files of its own, since a sync may close the log's.
type Reader struct {
	Files
	segments []*segment
}

// Reader returns one for the segments that the log has now.
func (s *Log) Reader() *Reader {
	r := &Reader{Files: s.Files}
	for _, seg := range s.segments {
		r.segments = append(r.segments, &segment{number: seg.number, salt: seg.salt})
	}
	return r
}

// ReadAll returns the entries as far as they can be read, and closes the reader.
func (s *Reader) ReadAll(places []Location) (entries []*raftpb.Entry) {
	defer func() { _ = s.Close() }()
	for _, at := range places {
		e := s.OpenAndRead(at)
		if e == nil {
			return entries
		}
		entries = append(entries, e)
	}
	return entries
}

// OpenAndRead returns nil if the entry cannot be read.
func (s *Reader) OpenAndRead(at Location) *raftpb.Entry {
	if at.Segment < s.segments[0].number { // it has been retired
		return nil
	}
	if seg := s.segments[at.Segment-s.segments[0].number]; seg.file == nil {
		file, err := s.fs.Open(s.Path(at.Segment))
		if err != nil {
			return nil
		}
		seg.file = file
	}
	return readEntry(s.segments, at)
}

// Fill reads the entries that some fragments lack, as far as it can, and closes the reader. It blocks.
func (s *Reader) Fill(fragments ...*Fragment) {
	defer func() { _ = s.Close() }()
	for _, f := range fragments {
		if f.Entries == nil {
			f.Entries = make([]*raftpb.Entry, len(f.Slots))
		}
		for i, e := range f.Entries {
			if e == nil {
				f.Entries[i] = s.OpenAndRead(f.Slots[i].At)
			}
		}
	}
}

// ReadEntry returns nil if the entry is damaged.
func (s *Log) ReadEntry(at Location) *raftpb.Entry { return readEntry(s.segments, at) }

func readEntry(segments []*segment, at Location) *raftpb.Entry {
	seg, data := segments[at.Segment-segments[0].number], make([]byte, at.Size)
	n, _ := seg.file.ReadAt(data, int64(at.Offset)) // the checksum says whether that was enough
	d := codec.Decoder{Rest: openRecord(data[:n], seg.salt)}
	_, _ = d.Number(), d.Number() // the kind and the group
	if e := storedEntry(&d); !d.Bad {
		return e
	}
	return nil
}

// Close closes the files that the reader has opened.
func (s *Reader) Close() error { return closeAll(s.segments) }
