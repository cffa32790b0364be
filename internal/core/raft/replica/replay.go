package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"syscall"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/vfs"
)

const (
	// sectorBytes is the least that a disk fails to read.
	sectorBytes = 4 << 10
	// Past a bad record, only short ones are looked for, and at the end of the log only so far: what lies past the end
	// of a recycled segment was chosen by tenants, and each try costs a checksum. A head follows every append, and is short.
	shortRecordBytes = 2 << 10
	searchBytes      = 4 << 20
)

// replay rebuilds every group's log from the segments.
type replay struct {
	store  *logStore
	logger *slog.Logger
	groups map[GroupID]*replayed
	gaps   int
	// watch is for the segment that is being read. marksWrites says that the log is not from before writes were given ends.
	watch       tearWatch
	marksWrites bool
	// retired is the last segment that the log says it can do without.
	retired uint32
	// cutOff has the entries that lie past the end of a segment. See readCutOff.
	cutOff map[GroupID][]*replicapb.Kept
	// unreadable has the stretches in which proposals lie outside any intact record. See salvage.go.
	unreadable map[GroupID][]*replicapb.Kept
	// unread has the places that the disk refused to read.
	unread []unread
	// scraps are oldest first. Those before a group's firstScrap may be of another history.
	scraps     []scrap
	firstScrap map[GroupID]int
}

// replayed is what the log has of one group. The oldest segment may begin in the middle of it, before any head.
type replayed struct {
	head  *replicapb.Head
	state *replicapb.Applied // from the last head that had it
	// fragments are oldest first. There is only one unless the log has a gap.
	fragments []*fragment
	// gaps is how many the replay had passed when the last fragment began.
	gaps int
	// commit is from the last head before any gap. A later head may speak of entries that were lost in the gap, and
	// that had replaced others which are still here.
	commit uint64
	// caughtUp is from the last head that follows no gap in its own segment, unless a later one denies it. A tear in an earlier
	// segment had been seen by the process that wrote that head. Any other gap voids it (logStore.damaged).
	caughtUp bool
}

// segmentStart is what a segment's first record says.
type segmentStart struct {
	before location // where the log ended
	secret uint64
	tornAt uint64 // see logStore.verdictOn
}

// openLogStore reads every record that is intact. Bad bytes with nothing intact after them are the torn end of
// a write that nobody was told of, or else make this an old disk, which the other voters make up for. Any others
// are a gap (gap.go).
func openLogStore(fs vfs.FS, dir string, segmentBytes uint32, random func() uint64, logger *slog.Logger) (*logStore, map[GroupID]*raftLog, error) {
	s := &logStore{fs: fs, dir: dir, segmentBytes: segmentBytes, secret: random(), logger: logger, kept: map[GroupID][]*replicapb.Kept{}}
	r := &replay{
		store: s, logger: logger, groups: map[GroupID]*replayed{}, firstScrap: map[GroupID]int{},
		cutOff: map[GroupID][]*replicapb.Kept{}, unreadable: map[GroupID][]*replicapb.Kept{},
	}
	spare, found := s.readSecret()
	if found {
		s.secret = spare
	}
	if err := r.readSegments(); err != nil {
		return nil, nil, errors.Join(err, s.close())
	}
	if !found || spare != s.secret {
		if err := s.writeSecret(); err != nil {
			logger.Warn("the log's secret has no spare copy until the next start", "error", err)
		}
	}
	// A segment with no record was most likely begun just before a crash. It is not deleted, since its records may yet be read.
	last, number := &segment{}, uint32(1)
	for _, seg := range s.segments {
		if number = seg.number + 1; seg.size > 0 {
			last = seg
		}
	}
	s.replayed = location{segment: last.number, offset: last.size}
	s.written = location{segment: s.startSegment(number, last).number}

	logs := map[GroupID]*raftLog{}
	for _, id := range slices.Sorted(maps.Keys(r.groups)) {
		l := r.groups[id].log(id, s)
		logs[id], l.scraps, s.kept[id] = l, r.scraps[r.firstScrap[id]:], l.head.Kept
		if found := slices.Concat(r.cutOff[id], r.unreadable[id], r.unreadOf(id)); len(found) > 0 {
			l.setKept(slices.Concat(found, l.head.Kept))
		}
	}
	for _, u := range r.unread {
		s.unread = withUnreadable(s.unread, u.at, nil)
	}
	return s, logs, nil
}

func (p *replayed) log(id GroupID, s *logStore) *raftLog {
	l := newRaftLog(id, s)
	l.head, l.state = p.head, p.state
	if s.lastGap != 0 {
		l.head.Commit, l.head.CaughtUp = max(l.head.BaseIndex, p.commit), p.caughtUp && !s.damaged
		l.fragments = slices.DeleteFunc(p.fragments, func(f *fragment) bool { return len(f.slots) == 0 })
	} else if len(p.fragments) > 0 && p.fragments[0].first == l.head.BaseIndex+1 {
		l.slots = p.fragments[0].slots
	}
	l.join()
	l.recoverFragments()
	return l
}

func (s *logStore) list() (numbers []uint32, err error) {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, "%d.log", &number); err == nil && filepath.Join(s.dir, name) == s.path(number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (r *replay) readSegments() error {
	s := r.store
	numbers, err := s.list()
	if err != nil || len(numbers) == 0 {
		return err
	}
	numbers = s.setRetiredAside(numbers)
	starts, ends, tornAt := map[uint32]*segmentStart{}, map[uint32]uint32{}, map[uint32]uint64{}
	for number := numbers[0]; number <= numbers[len(numbers)-1]; number++ {
		file, err := s.fs.OpenReadWrite(s.path(number)) // one that is missing is all gap
		if err != nil {
			return refused(err)
		}
		s.segments = append(s.segments, &segment{number: number, file: file})
		if starts[number] = readStart(file, number); starts[number] != nil {
			before := starts[number].before
			s.secret, ends[before.segment] = starts[number].secret, before.offset
			tornAt[before.segment] = starts[number].tornAt
			for empty := max(before.segment+1, numbers[0]); empty < number; empty++ {
				ends[empty] = 0
			}
		}
	}
	for _, seg := range s.segments {
		if seg.salt = saltOf(s.secret, seg.number); starts[seg.number] != nil {
			seg.salt = saltOf(starts[seg.number].secret, seg.number)
		}
		end, known := ends[seg.number]
		if err := r.readSegment(seg, end, known, tornAt[seg.number]); err != nil {
			return err
		}
	}
	// Nothing in the segments that are left need show that the oldest is missing. The watermark would prove the disk current without it.
	if len(s.segments) > 0 && numbers[0] > r.retired+1 {
		r.noteGap(&segment{number: numbers[0]})
		r.judgeGaps(false)
	}
	return nil
}

// setRetiredAside returns the segments to replay. Retired ones outlive later ones if they are kept, or cannot be deleted.
// So a number that is missing is damage only if the segments after it do not say that it was retired.
func (s *logStore) setRetiredAside(numbers []uint32) []uint32 {
	first := len(numbers) - 1
	for first > 0 && numbers[first-1]+1 == numbers[first] {
		first--
	}
	if first == 0 {
		return numbers
	}
	var retired uint32
	for _, number := range numbers {
		data, salt, _ := s.readFile(number) // at worst the missing segments pass for a gap
		for _, body := range intactRecords(data, location{segment: number}, salt) {
			if d := (decoder{rest: body}); d.number() == recordRetired {
				retired = max(retired, uint32(d.number()))
			}
		}
	}
	for ; first > 0 && numbers[0] <= retired; first-- {
		s.retired, numbers = append(s.retired, &segment{number: numbers[0]}), numbers[1:]
	}
	return numbers
}

// readFile returns a segment's bytes and its salt, and whether the disk returned all that there is. It blocks.
func (s *logStore) readFile(number uint32) (data []byte, salt uint64, whole bool) {
	file, err := s.fs.Open(s.path(number))
	if err != nil {
		return nil, 0, errors.Is(err, fs.ErrNotExist)
	}
	defer func() { _ = file.Close() }()
	start := cmp.Or(readStart(file, number), &segmentStart{secret: s.secret})
	data, whole, _ = readSectors(file) // an error leaves it empty, and not whole
	return data, saltOf(start.secret, number), whole
}

// intactRecords yields the bodies of a segment's records from a place on, but for its first. It skips any damage.
func intactRecords(data []byte, at location, salt uint64) iter.Seq2[location, []byte] {
	return func(yield func(location, []byte) bool) {
		for at.size = 1; at.size > 0; at.offset += at.size {
			body := openRecord(data[at.offset:], salt)
			if at.size = uint32(recordHeader + len(body)); body == nil {
				at.size = uint32(nextIntact(data[at.offset:], salt, searchBytes))
			} else if !yield(at, body) {
				return
			}
		}
	}
}

// diskFault reports whether an error comes of damage to a file. Any other says nothing of what the file
// holds, and would hit every segment alike.
func diskFault(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// refused tells the operator what to do about an error that stops the start.
func refused(err error) error {
	if noRoom(err) {
		return err // explain has better advice
	}
	return fmt.Errorf("the log cannot be used; delete nothing, but check the files' owner and permissions, the limit on open files and "+
		"the file system, and start the node again (see docs/runbooks/damaged-data.md): %w", err)
}

func readStart(file vfs.File, number uint32) *segmentStart {
	data := make([]byte, 64)
	n, _ := file.ReadAt(data, 0) // the checksum says whether that was enough
	d := decoder{rest: openRecord(data[:n], uint64(number))}
	kind, _, sizeBefore, secret, back := d.number(), d.number(), d.number(), d.number(), d.number()
	if d.bad || kind != recordStart {
		return nil
	}
	return &segmentStart{location{segment: number - uint32(back), offset: uint32(sizeBefore)}, secret, d.number()} // An older log lacks the last.
}

// readSegment replays a segment. Its end is known if the start of a later one could be read, and that also says where it was torn.
func (r *replay) readSegment(seg *segment, end uint32, known bool, tornAt uint64) error {
	// A gap is deleted once the node has caught up. So a file of which nothing could be read stops the start, and the other
	// replicas wait for it if they have a gap too. Otherwise an error that passes would cost an entry's only sound copy.
	data, whole, err := readSectors(seg.file)
	if err == nil {
		err = seg.file.SyncData() // a process that was killed may have left it in the cache
	}
	if err != nil && (data == nil || !diskFault(err)) {
		return refused(err)
	}
	all, reach := data, searchBytes
	if known {
		data, reach = data[:min(len(data), int(end))], len(data)
	}
	for {
		body := openRecord(data[seg.size:], seg.seedAt(seg.size))
		if body == nil {
			skip := nextIntact(data[seg.size:], seg.salt, reach)
			if skip == 0 {
				break
			}
			r.noteGap(seg)
			r.keepScrap(data[seg.size:][:skip], seg.salt)
			r.noteUnreadable(seg, data[seg.size:][:skip])
			r.noteUnread(seg, skip, whole)
			seg.size += uint32(skip)
			continue
		}
		at := location{seg.number, seg.size, uint32(recordHeader + len(body))}
		if !r.apply(body, at) {
			return fmt.Errorf("%w: %s at byte %d", errSenseless, r.store.path(seg.number), at.offset)
		}
		r.see(body)
		seg.size += at.size
	}
	if known {
		r.keepScrap(data[seg.size:], seg.salt)
	}
	r.noteUnreadable(seg, all[seg.size:])
	r.readCutOff(seg, all, uint32(len(data)))
	if err != nil || !known && !whole || known && seg.size < end {
		r.noteGap(seg)
		r.noteUnread(seg, len(all)-int(seg.size), whole)
		r.watch.spoiled = true
	}
	first := r.watch.first
	r.judgeGaps(whole && (seg == r.store.segments[len(r.store.segments)-1] || first != nil && tornAt == tear{*first, r.watch.recovered}.verdict()))
	return nil
}

// readCutOff keeps the entries past a segment's end. An earlier start could not read them, and so put the end before them.
// The node has gone on without them, so they never return to its log.
func (r *replay) readCutOff(seg *segment, data []byte, offset uint32) {
	stretches := map[GroupID]*replicapb.Kept{}
	for {
		body := openRecord(data[offset:], seg.seedAt(offset))
		if body == nil {
			return
		}
		at, d := location{seg.number, offset, uint32(recordHeader + len(body))}, decoder{rest: body}
		offset += at.size
		switch kind, id := d.number(), GroupID(d.number()); {
		case kind == recordClear || kind == recordErase:
			return // what follows may be of another history
		case kind != recordEntry || r.groups[id] == nil:
		case stretches[id] == nil:
			k := widen(nil, at)
			k.Reason, k.Lineage = givenUp, lineageOf(r.groups[id].head, r.groups[id].state)
			stretches[id], r.cutOff[id] = k, append(r.cutOff[id], k)
		default:
			widen(stretches[id], at)
		}
	}
}

// overtake notes that a group's log has changed since any of its entries were cut off.
func (r *replay) overtake(id GroupID) {
	for _, k := range r.cutOff[id] {
		k.Reason = overtaken
	}
}

// errSenseless is a bug, and no damage.
var errSenseless = errors.New("a record of the log passes its checksum and makes no sense")

func (r *replay) noteGap(seg *segment) {
	r.gaps, r.store.lastGap = r.gaps+1, max(r.store.lastGap, seg.number)
	r.watch.first = cmp.Or(r.watch.first, &location{segment: seg.number, offset: seg.size})
	for id := range r.cutOff {
		r.overtake(id) // any log may have changed in the gap
	}
	r.logger.Error("the log is damaged; reading on past the damage", "file", r.store.path(seg.number), "offset", seg.size)
}

// nextIntact returns the offset of the first intact record after the bad one that data starts with, or zero.
func nextIntact(data []byte, salt uint64, reach int) int {
	if len(data) < recordHeader {
		return 0
	}
	// Unless it is the length that is damaged, this finds a record of any size.
	claimed := min(len(data), recordHeader+int(binary.LittleEndian.Uint32(data[8:])))
	for offset := 1; offset < min(len(data), reach); offset++ {
		if offset == claimed && openRecord(data[offset:], salt) != nil || openRecord(data[offset:min(len(data), offset+shortRecordBytes)], salt) != nil {
			return offset
		}
	}
	return 0
}

// readSectors returns zeros for the sectors that the disk fails to read, and reports whether there were none.
func readSectors(file vfs.File) (data []byte, whole bool, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, false, err
	}
	data, whole = make([]byte, info.Size()), true
	if n, _ := file.ReadAt(data, 0); n < len(data) {
		for offset := 0; offset < len(data); offset += sectorBytes {
			sector := data[offset:min(len(data), offset+sectorBytes)]
			if n, _ := file.ReadAt(sector, int64(offset)); n < len(sector) {
				clear(sector)
				whole = false
			}
		}
	}
	return data, whole, nil
}

func (r *replay) apply(body []byte, at location) (ok bool) {
	d := decoder{rest: body}
	kind, id := d.number(), GroupID(d.number())
	if kind == recordEntry || kind == recordClear || kind == recordErase {
		r.overtake(id)
	}
	if kind == recordClear || kind == recordErase {
		r.firstScrap[id] = len(r.scraps)
	}
	switch kind {
	case recordStart, recordKept, recordPadding:
		return !d.bad
	case recordRetired:
		r.retired = uint32(id)
		return !d.bad
	case recordErase:
		delete(r.groups, id)
		delete(r.unreadable, id)
		return !d.bad
	}
	p := r.groups[id]
	if p == nil {
		p = &replayed{head: &replicapb.Head{}}
		r.groups[id] = p
	}
	switch kind {
	case recordEntry:
		e := d.entry(d.number())
		p.place(e.GetIndex(), slot{e.GetTerm(), at}, d.number(), r.gaps)
	case recordHead:
		p.head = &replicapb.Head{}
		d.require(p.head.UnmarshalVT(d.rest) == nil)
		widenHead(p.head)
		p.caughtUp = p.head.CaughtUp && (p.caughtUp || r.watch.first == nil)
		if p.state, p.head.State = cmp.Or(p.head.State, p.state), nil; r.gaps == 0 {
			p.commit = p.head.Commit
			for _, f := range p.fragments {
				for ; len(f.slots) > 0 && f.first <= p.head.BaseIndex; f.first++ {
					f.slots, f.termBefore = f.slots[1:], f.slots[0].term
				}
			}
		}
	case recordClear:
		p.fragments, p.commit = nil, 0
	default:
		return false
	}
	return !d.bad
}

func (p *replayed) place(index uint64, s slot, termBefore uint64, gaps int) {
	var f *fragment
	if n := len(p.fragments); n > 0 && p.gaps == gaps {
		f = p.fragments[n-1]
	}
	switch {
	case f == nil || index < f.first || index > f.first+uint64(len(f.slots)):
		if p.gaps = gaps; gaps == 0 {
			p.fragments = nil
		}
		p.fragments = append(p.fragments, &fragment{first: index, slots: []slot{s}, termBefore: termBefore})
	case f.termAt(index) == s.term:
		f.slots[index-f.first] = s // it was only carried forward, out of a segment that was to be retired
	case index == f.first:
		f.slots, f.termBefore = []slot{s}, termBefore
	default:
		f.slots = append(f.slots[:index-f.first], s)
	}
}
