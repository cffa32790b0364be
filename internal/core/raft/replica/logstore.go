package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs"
)

// logStore is the one append-only file, in segments, that all groups' logs are written to. It is the
// only thing that a write waits for: the store keeps no log of its own, and after a crash the state
// machines apply again whatever no checkpoint had saved.
//
// A segment is a run of records:
//
//	checksum (8) | length (4) | kind, group, fields...
//
// A retired segment's file is written over under a new number, which spares each sync the file
// system's own journal. What is left of its old contents must then read as the end of the log, and
// those contents include bytes that tenants chose. So the checksums are seeded with a salt, which
// differs for each segment and comes from a secret that never leaves this disk. Were the seed predictable, a tenant
// could fill a document with records for a future segment, and a restart would replay one as soon as
// the log happened to end where it begins.
//
// The first record holds the secret, and so is seeded with the segment's number instead. No payload can
// lie at the start of a file. All segments hold the same secret, and so does a file beside them, since
// there may be only one segment. So damage to that record costs no other.
// A process never appends to a segment that an earlier one began.
type logStore struct {
	fs           vfs.FS
	dir          string
	segmentBytes uint32
	secret       uint64
	logger       *slog.Logger

	segments []*segment   // oldest first, numbered without gaps
	waiting  []write      // for the next sync
	buffers  [][]byte     // of writes that are done, for the next; one is filled while another is synced
	labelled []byte       // the data of the entry that is being written
	retired  []*segment   // to become spares after the next sync in which no head keeps them
	written  location     // every record before it can be read from its file
	replayed location     // where the log ended when it was opened
	lastGap  uint32       // the last segment in which a gap was found then, or zero
	tears    []tear       // where the gaps begin that are only torn writes (torn.go)
	damaged  bool         // some other gap was found
	fresh    int          // bytes appended since segments were last retired
	appended atomic.Int64 // bytes, since it was opened

	kept map[GroupID][]*replicapb.Kept // as the latest heads have it
	// unread is what the disk refused to read when the log was opened. See logOfUnseen.
	unread []*replicapb.Kept
	// held says that retired files and spares must stay as they are. See Host.holdsLog.
	held bool
	// purgedThrough is the last segment whose file must be deleted, and not written over. See purge.go.
	purgedThrough uint32

	spares []*segment // oldest first; only a sync touches them
}

// Kinds of record.
const (
	recordStart = 1 // opens a segment; it holds the secret, and says where the log ended before it
	recordEntry = 2 // replaces any entries from its index on, unless it is the one already there
	recordHead  = 3 // also drops the entries up to its base
	recordClear = 4 // drops all the group's entries
	recordErase = 5 // drops the group
	// recordRetired has, in place of a group, the number of the last segment that is no longer needed.
	recordRetired = 6
	recordKept    = 7 // an entry that is no part of the log; see kept.go
	recordPadding = 8 // zeros, or the end of a write; see torn.go
)

const (
	recordHeader  = 12
	spareSegments = 3
	growthBytes   = 256 << 10
)

type segment struct {
	number uint32
	size   uint32
	salt   uint64
	// Only a sync sets these.
	file   vfs.File
	length int64
}

func saltOf(secret uint64, segment uint32) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint32(nil, segment), secret)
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

// location is where a record is.
type location struct{ segment, offset, size uint32 }

type write struct {
	segment *segment
	offset  uint32
	data    []byte
}

func (s *logStore) path(number uint32) string {
	return filepath.Join(s.dir, fmt.Sprintf("%010d.log", number))
}

// secretFile holds the secret (8) and its checksum (8).
const secretFile = "SECRET"

func (s *logStore) readSecret() (secret uint64, found bool) {
	data, err := durable.ReadFile(s.fs, filepath.Join(s.dir, secretFile))
	if err != nil || len(data) != 16 || binary.LittleEndian.Uint64(data[8:]) != xxh3.Hash(data[:8]) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(data), true
}

func (s *logStore) writeSecret() error {
	data := binary.LittleEndian.AppendUint64(nil, s.secret)
	return durable.WriteFile(s.fs, filepath.Join(s.dir, secretFile), binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
}

// writeEntry also records the term of the entry before, by which a start can tell what a fragment follows. See gap.go.
func (s *logStore) writeEntry(id GroupID, e *raftpb.Entry, termBefore uint64) location {
	return s.writeEntryAs(recordEntry, id, e, termBefore)
}

func (s *logStore) writeEntryAs(kind uint64, id GroupID, e *raftpb.Entry, termBefore uint64) location {
	return s.record(kind, id, func(b []byte) []byte {
		s.labelled = appendLabelled(emptied(s.labelled), id, e)
		sealLabels(s.labelled, s.segments[len(s.segments)-1].salt)
		return appendNumbers(appendEntry(appendNumbers(b, e.GetIndex()), &raftpb.Entry{Term: e.Term, Type: e.Type, Data: s.labelled}), termBefore)
	})
}

func (s *logStore) writeHead(l *raftLog) {
	s.kept[l.id] = l.head.Kept
	s.record(recordHead, l.id, func(b []byte) []byte { return codec.Append(b, l.head) })
}

// writePadding puts the next record in another sector than the last, unless segments are too small to afford that.
func (s *logStore) writePadding() {
	if s.segmentBytes >= 256*sectorBytes {
		s.record(recordPadding, 0, func(b []byte) []byte { return append(b, make([]byte, sectorBytes)...) })
	}
}

func (s *logStore) writeMark(kind uint64, id GroupID) {
	s.record(kind, id, func(b []byte) []byte { return b })
}

func (s *logStore) record(kind uint64, id GroupID, fields func([]byte) []byte) location {
	last := s.segments[len(s.segments)-1]
	if last.size >= s.segmentBytes {
		last = s.startSegment(last.number+1, last)
	}
	if n := len(s.waiting); n == 0 || s.waiting[n-1].segment != last {
		s.waiting = append(s.waiting, write{segment: last, offset: last.size, data: s.takeBuffer()})
	}
	at := s.appendRecord(&s.waiting[len(s.waiting)-1], kind, id, fields)
	s.fresh += int(at.size)
	return at
}

func (s *logStore) takeBuffer() (buffer []byte) {
	if n := len(s.buffers); n > 0 {
		buffer = s.buffers[n-1]
		s.buffers = slices.Delete(s.buffers, n-1, n)
	}
	return buffer
}

// returnBuffer keeps a larger one the more memory the node has. In an overload it would otherwise grow one from
// nothing for each sync, just when it has least time.
func (s *logStore) returnBuffer(buffer []byte) {
	if cap(buffer) <= max(keptBufferBytes, int(s.segmentBytes/4)) {
		s.buffers = append(s.buffers, buffer[:0])
	}
}

func (s *logStore) appendRecord(w *write, kind uint64, id GroupID, fields func([]byte) []byte) location {
	last, start := w.segment, len(w.data)
	w.data = fields(appendNumbers(append(w.data, make([]byte, recordHeader)...), kind, uint64(id)))

	record := w.data[start:]
	binary.LittleEndian.PutUint32(record[8:], uint32(len(record)-recordHeader))
	binary.LittleEndian.PutUint64(record, xxh3.HashSeed(record[8:], last.seedAt(last.size)))
	at := location{last.number, last.size, uint32(len(record))}
	last.size += at.size
	s.appended.Add(int64(len(record)))
	return at
}

// startSegment is given the last segment that has any record.
func (s *logStore) startSegment(number uint32, after *segment) *segment {
	next := &segment{number: number, salt: saltOf(s.secret, number)}
	s.segments = append(s.segments, next)
	s.record(recordStart, 0, func(b []byte) []byte {
		return appendNumbers(b, uint64(after.size), s.secret, uint64(number-after.number), s.verdictOn(after.number))
	})
	return next
}

// openRecord returns the body of the record that data starts with, or nil if there is none intact.
func openRecord(data []byte, seed uint64) []byte {
	if len(data) < recordHeader {
		return nil
	}
	end := recordHeader + int(binary.LittleEndian.Uint32(data[8:]))
	if end == recordHeader || end > len(data) || binary.LittleEndian.Uint64(data) != xxh3.HashSeed(data[8:end], seed) {
		return nil
	}
	return data[recordHeader:end]
}

func (s *logStore) readable(at location) bool {
	return at.segment < s.written.segment || at.segment == s.written.segment && at.offset < s.written.offset
}

// readEntry returns nil if the entry is damaged.
func (s *logStore) readEntry(at location) *raftpb.Entry {
	seg, data := s.segments[at.segment-s.segments[0].number], make([]byte, at.size)
	n, _ := seg.file.ReadAt(data, int64(at.offset)) // the checksum says whether that was enough
	d := decoder{rest: openRecord(data[:n], seg.salt)}
	_, _ = d.number(), d.number() // the kind and the group
	if e := d.storedEntry(); !d.bad {
		return e
	}
	return nil
}

// seal returns the work that makes all that has been appended durable, and what to do on the loop
// afterwards. Only one may be under way.
func (s *logStore) seal() (work func() error, done func()) {
	if n := len(s.waiting); n > 0 { // Those before it have ended their segments.
		s.endWrite(&s.waiting[n-1])
	}
	writes, last, lastGap, held := s.waiting, s.segments[len(s.segments)-1], s.lastGap, s.held
	end := location{segment: last.number, offset: last.size}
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

func (s *logStore) write(w write, held bool) (err error) {
	if w.segment.file == nil {
		if w.segment.file, w.segment.length, err = s.create(w.segment.number, held); err != nil {
			return err
		}
	}
	// A sync that makes a file longer also waits for the file system's journal, and so for whatever
	// the store is writing. A new file is therefore grown in strides, with zeros, which read as the end.
	data := w.data
	if end := int64(w.offset) + int64(len(data)); end > w.segment.length {
		data = append(data, make([]byte, s.growth())...)
		w.segment.length = int64(w.offset) + int64(len(data))
	}
	if _, err := w.segment.file.WriteAt(data, int64(w.offset)); err != nil {
		return err
	}
	return w.segment.file.SyncData()
}

// growth is how far beyond its last record a file is made longer.
func (s *logStore) growth() int64 { return int64(min(growthBytes, s.segmentBytes/4)) }

func (s *logStore) create(number uint32, held bool) (file vfs.File, length int64, err error) {
	if len(s.spares) > 0 && !held {
		spare := s.spares[0]
		s.spares = s.spares[1:]
		file, length, err = spare.file, spare.length, s.fs.Rename(s.path(spare.number), s.path(number))
	} else {
		file, err = s.fs.OpenReadWrite(s.path(number))
	}
	return file, length, errors.Join(err, durable.SyncFolder(s.fs, s.dir))
}

// keepAsSpares leaves the files under their names, where a restart may read them again to no effect.
// Those up to lastUnfit may be damaged, or are being purged, and are not used again.
func (s *logStore) keepAsSpares(free []*segment, lastUnfit uint32) {
	for _, seg := range free {
		if seg.file == nil || seg.number <= lastUnfit {
			s.remove(seg)
		} else {
			s.spares = append(s.spares, seg)
		}
	}
	for ; len(s.spares) > spareSegments; s.spares = s.spares[1:] {
		s.remove(s.spares[0])
	}
}

// remove deletes a retired segment. One that the disk will not delete costs only its room.
func (s *logStore) remove(seg *segment) {
	if err := errors.Join(seg.close(), s.fs.Remove(s.path(seg.number)), durable.SyncFolder(s.fs, s.dir)); err != nil {
		s.logger.Warn("a file that the log no longer needs cannot be deleted; the next start tries again", "error", err)
	}
}

func (s *logStore) close() (err error) {
	for _, segments := range [][]*segment{s.spares, s.retired, s.segments} {
		for _, seg := range segments {
			err = errors.Join(err, seg.close())
		}
	}
	return err
}
