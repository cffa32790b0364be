package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// replay rebuilds every group's log from the segments.
type replay struct {
	store  *Log
	logger *slog.Logger
	groups map[GroupID]*replayed
	gaps   int
	// watch is for the segment that is being read. sawWriteEnd says that the end of some write has been seen.
	watch       tearWatch
	sawWriteEnd bool
	// retired is the last segment that the log says it can do without.
	retired uint32
	// cutOff has the entries that lie past the end of a segment. See readCutOff.
	cutOff map[GroupID][]*replicapb.Kept
	// unreadable has the stretches in which proposals lie outside any intact record. See labels.go.
	unreadable map[GroupID][]*replicapb.Kept
	// unread has the places that the disk refused to read.
	unread []unread
	// scraps are oldest first. Those before a group's firstScrap may be of another history.
	scraps     []Scrap
	firstScrap map[GroupID]int
}

// replayed is what the log has of one group. The oldest segment may begin in the middle of it, before any head.
type replayed struct {
	head  *replicapb.Head
	state *replicapb.Applied // from the last head that had it
	// fragments are oldest first. There is only one unless the log has a gap.
	fragments []*Fragment
	// gaps is how many the replay had passed when the last fragment began.
	gaps int
	// commit is from the last head before any gap. A later head may speak of entries that were lost in the gap, and
	// that had replaced others which are still here.
	commit uint64
	// caughtUp is from the last head that follows no gap in its own segment, unless a later one denies it. A tear in an
	// earlier segment had been seen by the process that wrote that head. Any other gap voids it (Findings.Damaged).
	caughtUp bool
}

func (r *replay) readSegments() error {
	s := r.store
	numbers, err := s.list()
	if err != nil || len(numbers) == 0 {
		return err
	}
	numbers = s.setRetiredAside(numbers)
	starts := map[uint32]*segmentStart{}
	ends := map[uint32]uint32{}
	tornAt := map[uint32]uint64{}
	for number := numbers[0]; number <= numbers[len(numbers)-1]; number++ {
		file, err := s.fs.OpenReadWrite(s.Path(number)) // one that is missing is all gap
		if err != nil {
			return refused(err)
		}
		s.segments = append(s.segments, &segment{number: number, file: file})
		starts[number] = readStart(file, number)
		if starts[number] != nil {
			before := starts[number].before
			s.secret, ends[before.Segment] = starts[number].secret, before.Offset
			tornAt[before.Segment] = starts[number].tornAt
			for empty := max(before.Segment+1, numbers[0]); empty < number; empty++ {
				ends[empty] = 0
			}
		}
	}
	for _, seg := range s.segments {
		seg.salt = saltOf(s.secret, seg.number)
		if starts[seg.number] != nil {
			seg.salt = saltOf(starts[seg.number].secret, seg.number)
		}
		end, known := ends[seg.number]
		if err := r.readSegment(seg, end, known, tornAt[seg.number]); err != nil {
			return err
		}
	}
	// Nothing in the segments that are left need show that the oldest is missing. The watermark would prove the disk
	// current without it.
	if len(s.segments) > 0 && numbers[0] > r.retired+1 {
		r.noteGap(&segment{number: numbers[0]})
		r.judgeGaps(false)
	}
	return nil
}

// setRetiredAside returns the segments to replay. Retired ones outlive later ones if they are kept, or cannot be
// deleted. So a number that is missing is damage only if the segments after it do not say that it was retired.
func (s *Log) setRetiredAside(numbers []uint32) []uint32 {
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
		for _, body := range intactRecords(data, Location{Segment: number}, salt) {
			if d := (codec.Decoder{Rest: body}); d.Number() == recordRetired {
				retired = max(retired, uint32(d.Number()))
			}
		}
	}
	for ; first > 0 && numbers[0] <= retired; first-- {
		s.retired, numbers = append(s.retired, &segment{number: numbers[0]}), numbers[1:]
	}
	return numbers
}

// readSegment replays a segment. Its end is known if the start of a later one could be read, and that also says where
// it was torn.
func (r *replay) readSegment(seg *segment, end uint32, known bool, tornAt uint64) error {
	// A gap is deleted once the node has caught up. So a file of which nothing could be read stops the start, and the
	// other replicas wait for it if they have a gap too. Otherwise an error that passes would cost an entry's only
	// sound copy.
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
		at := Location{seg.number, seg.size, uint32(RecordHeader + len(body))}
		if !r.apply(body, at) {
			return fmt.Errorf("%w: %s at byte %d", errSenseless, r.store.Path(seg.number), at.Offset)
		}
		r.see(body)
		seg.size += at.Size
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

// readCutOff keeps the entries past a segment's end. An earlier start could not read them, and so put the end before
// them. The node has gone on without them, so they never return to its log.
func (r *replay) readCutOff(seg *segment, data []byte, offset uint32) {
	stretches := map[GroupID]*replicapb.Kept{}
	for {
		body := openRecord(data[offset:], seg.seedAt(offset))
		if body == nil {
			return
		}
		at, d := Location{seg.number, offset, uint32(RecordHeader + len(body))}, codec.Decoder{Rest: body}
		offset += at.Size
		switch kind, id := d.Number(), GroupID(d.Number()); {
		case kind == recordClear || kind == recordErase:
			return // what follows may be of another history
		case kind != recordEntry || r.groups[id] == nil:
		case stretches[id] == nil:
			k := Extend(nil, at)
			k.Reason, k.Lineage = replicapb.Kept_GIVEN_UP, LineageOf(r.groups[id].head, r.groups[id].state)
			stretches[id], r.cutOff[id] = k, append(r.cutOff[id], k)
		default:
			Extend(stretches[id], at)
		}
	}
}

// overtake notes that a group's log has changed since any of its entries were cut off.
func (r *replay) overtake(id GroupID) {
	for _, k := range r.cutOff[id] {
		k.Reason = replicapb.Kept_OVERTAKEN
	}
}

// errSenseless is a bug, and no damage.
var errSenseless = errors.New("a record of the log passes its checksum and makes no sense")

func (r *replay) noteGap(seg *segment) {
	r.gaps, r.store.AtOpen.LastGap = r.gaps+1, max(r.store.AtOpen.LastGap, seg.number)
	r.watch.first = cmp.Or(r.watch.first, &Location{Segment: seg.number, Offset: seg.size})
	for id := range r.cutOff {
		r.overtake(id) // any log may have changed in the gap
	}
	r.logger.Error("the log is damaged; reading on past the damage", "file", r.store.Path(seg.number), "offset", seg.size)
}

func (r *replay) apply(body []byte, at Location) (ok bool) {
	d := codec.Decoder{Rest: body}
	kind, id := d.Number(), GroupID(d.Number())
	if kind == recordEntry || kind == recordClear || kind == recordErase {
		r.overtake(id)
	}
	if kind == recordClear || kind == recordErase {
		r.firstScrap[id] = len(r.scraps)
	}
	switch kind {
	case recordStart, recordKept, recordPadding:
		return !d.Bad
	case recordRetired:
		r.retired = uint32(id)
		return !d.Bad
	case recordErase:
		delete(r.groups, id)
		delete(r.unreadable, id)
		return !d.Bad
	}
	p := r.groups[id]
	if p == nil {
		p = &replayed{head: &replicapb.Head{}}
		r.groups[id] = p
	}
	switch kind {
	case recordEntry:
		e := DecodeEntry(&d, d.Number())
		p.place(e.GetIndex(), Slot{e.GetTerm(), at}, d.Number(), r.gaps)
	case recordHead:
		p.head = &replicapb.Head{}
		d.Require(p.head.UnmarshalVT(d.Rest) == nil)
		WidenHead(p.head)
		p.caughtUp = p.head.CaughtUp && (p.caughtUp || r.watch.first == nil)
		p.state, p.head.State = cmp.Or(p.head.State, p.state), nil
		if r.gaps == 0 {
			p.commit = p.head.Commit
			for _, f := range p.fragments {
				for ; len(f.Slots) > 0 && f.First <= p.head.BaseIndex; f.First++ {
					f.Slots, f.TermBefore = f.Slots[1:], f.Slots[0].Term
				}
			}
		}
	case recordClear:
		p.fragments, p.commit = nil, 0
	default:
		return false
	}
	return !d.Bad
}

func (p *replayed) place(index uint64, s Slot, termBefore uint64, gaps int) {
	var f *Fragment
	if n := len(p.fragments); n > 0 && p.gaps == gaps {
		f = p.fragments[n-1]
	}
	switch {
	case f == nil || index < f.First || index > f.First+uint64(len(f.Slots)):
		p.gaps = gaps
		if gaps == 0 {
			p.fragments = nil
		}
		p.fragments = append(p.fragments, &Fragment{First: index, Slots: []Slot{s}, TermBefore: termBefore})
	case index < f.First+uint64(len(f.Slots)) && f.TermAt(index) == s.Term:
		f.Slots[index-f.First] = s // it was only carried forward, out of a segment that was to be retired
	case index == f.First:
		f.Slots, f.TermBefore = []Slot{s}, termBefore
	default:
		f.Slots = append(f.Slots[:index-f.First], s)
	}
}
