package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/replica/durable"
	"tidewell.dev/homeport/internal/core/replica/replicapb"
)

// replay rebuilds every group's log from the segments.
type replay struct {
	store *logStore
	logs  map[GroupID]*raftLog
	// first is the index of each log's first slot. It is apart from the head's base, because the
	// oldest segment may begin in the middle of a log, before any head.
	first map[GroupID]uint64
	// broken says that the last segment read has intact records after the one where it stopped.
	broken bool
}

// openLogStore reads the log up to its first record that is not intact. After a crash that is the
// torn end of a write that nobody was told of. If it is damage instead, what remains is an old disk:
// every copy starts as if that were so, and the other voters make it up.
func openLogStore(fs vfs.FS, dir string, segmentBytes uint32, random func() uint64, logger *slog.Logger) (*logStore, map[GroupID]*raftLog, error) {
	s := &logStore{fs: fs, dir: dir, segmentBytes: segmentBytes, random: random}
	r := &replay{store: s, logs: map[GroupID]*raftLog{}, first: map[GroupID]uint64{}}
	numbers, err := s.list()
	if err != nil {
		return nil, nil, err
	}
	for _, number := range numbers {
		if follows, err := r.readSegment(number); err != nil {
			return nil, nil, errors.Join(err, s.close())
		} else if !follows {
			break
		}
	}
	if rest := numbers[len(s.segments):]; len(rest) > 1 || r.broken {
		logger.Error("the log is damaged; other nodes will supply the rest of it", "near", s.path(numbers[max(len(s.segments)-1, 0)]))
	}
	for _, number := range slices.Backward(numbers[len(s.segments):]) {
		if err := errors.Join(fs.Remove(s.path(number)), durable.SyncFolder(fs, dir)); err != nil {
			return nil, nil, errors.Join(err, s.close())
		}
	}

	last := &segment{}
	if len(s.segments) > 0 {
		last = s.segments[len(s.segments)-1]
	}
	s.replayed = location{segment: last.number, offset: last.size}
	s.written = location{segment: s.startSegment(last).number}
	for id, l := range r.logs {
		if r.first[id] != l.head.BaseIndex+1 {
			l.slots = nil
		}
	}
	return s, r.logs, nil
}

func (s *logStore) list() (numbers []uint32, err error) {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, "%d.log", &number); err == nil && s.fs.PathJoin(s.dir, name) == s.path(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// readSegment replays a segment, if it follows on from all that has been replayed.
func (r *replay) readSegment(number uint32) (follows bool, err error) {
	s := r.store
	file, err := s.fs.OpenReadWrite(s.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	data, err := readAndSync(file)
	salt, follows := s.continuedBy(number, data)
	if err != nil || !follows {
		return false, errors.Join(err, file.Close())
	}
	seg := &segment{number: number, salt: salt, file: file}
	s.segments = append(s.segments, seg)
	for body := openRecord(data, seg.seedAt(0)); body != nil; body = openRecord(data[seg.size:], salt) {
		at := location{number, seg.size, uint32(recordHeader + len(body))}
		if !r.apply(body, at) {
			return false, fmt.Errorf("%w: %s has a record at byte %d that makes no sense", engine.ErrDamaged, s.path(number), at.offset)
		}
		seg.size += at.size
	}
	r.broken = intactLater(data[seg.size:], salt) || intactNearby(data[seg.size:], salt)
	return true, nil
}

// intactLater steps over bad records by their lengths, looking for a good one. A write that was
// merely cut short has none after it.
func intactLater(data []byte, salt uint64) bool {
	for len(data) >= recordHeader && openRecord(data, salt) == nil {
		data = data[min(len(data), recordHeader+int(binary.LittleEndian.Uint32(data[8:]))):]
	}
	return len(data) >= recordHeader
}

// intactNearby looks for a good record at every offset, in case it is a length that is damaged. It tries only
// short records, and not far, since what lies past the end of a recycled segment was chosen by tenants.
func intactNearby(data []byte, salt uint64) bool {
	const reach, short = 256 << 10, 2 << 10
	for offset := range min(len(data), reach) {
		if openRecord(data[offset:min(len(data), offset+short)], salt) != nil {
			return true
		}
	}
	return false
}

// readAndSync makes what it reads durable: a process that was killed may have left it in the cache.
func readAndSync(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	return data, file.SyncData()
}

// continuedBy reads a segment's first record. It returns the segment's salt, and whether the segment
// begins where those that have been read end.
func (s *logStore) continuedBy(number uint32, data []byte) (salt uint64, follows bool) {
	d := decoder{rest: openRecord(data, uint64(number))}
	kind, _, sizeBefore, salt := d.number(), d.number(), d.number(), d.number()
	if d.bad || kind != recordStart {
		return 0, false
	}
	if len(s.segments) == 0 {
		return salt, true
	}
	before := s.segments[len(s.segments)-1]
	return salt, number == before.number+1 && sizeBefore == uint64(before.size)
}

func (r *replay) apply(body []byte, at location) (ok bool) {
	d := decoder{rest: body}
	kind, id := d.number(), GroupID(d.number())
	switch kind {
	case recordStart:
		return !d.bad
	case recordErase:
		delete(r.logs, id)
		return !d.bad
	}
	l := r.logs[id]
	if l == nil {
		l = newRaftLog(id, r.store)
		r.logs[id] = l
	}
	switch kind {
	case recordEntry:
		r.place(l, d.number(), slot{term: d.number(), at: at})
	case recordHead:
		l.head = &replicapb.Head{}
		d.require(l.head.UnmarshalVT(d.rest) == nil)
		for ; len(l.slots) > 0 && r.first[id] <= l.head.BaseIndex; r.first[id]++ {
			l.slots = l.slots[1:]
		}
	case recordClear:
		l.slots = nil
	default:
		return false
	}
	return !d.bad
}

func (r *replay) place(l *raftLog, index uint64, s slot) {
	switch i := index - r.first[l.id]; {
	case index < r.first[l.id] || i > uint64(len(l.slots)):
		r.first[l.id], l.slots = index, []slot{s}
	case i < uint64(len(l.slots)) && l.slots[i].term == s.term:
		l.slots[i] = s // it was only carried forward, out of a segment that was to be retired
	default:
		l.slots = append(l.slots[:i], s)
	}
}
