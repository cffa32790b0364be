package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// entries returns a log from first on, with no gap, or nothing if first has been trimmed.
func (r *reading) entries(origin pb.Region, first, last uint64, items, size int) (entries [][]byte) {
	if first <= r.view.Log(origin).Trimmed {
		return nil
	}
	next, room := first, page{items, size}
	r.Runs(r.Log(origin), first, func(in keyspace.Run) bool {
		if r.view.Damaged && len(entries) == 0 && !in.Holds(next) {
			return true // In a reassembled log, a longer run from another replica may follow.
		}
		for _, raw := range in.From(next) {
			if next > last || !room.take(len(raw)) {
				return false
			}
			entries, next = append(entries, raw), next+1
		}
		return in.Holds(next-1) && next <= last && !room.full()
	})
	return entries
}

// logCursor returns the offset after which to read. Of a mark and an offset the later counts, since a page's cursor may be sent beside
// the mark that the page was asked for with.
func logCursor(log *ownership.Log, q *pb.ReadLogRequest) uint64 {
	if q.Mark == "" && q.After == nil {
		return log.Trimmed
	}
	p, _ := ownership.ParseToken(pb.LogName(q.Origin, q.Shard), q.Mark) // a token whose tenant is the log
	return max(p.Offset, q.GetAfter())
}

// markAt returns the mark of a reader that has the log up to an offset. Past this replica's end it has no incarnation, and says no more than the offset.
func (r *reading) markAt(q *pb.ReadLogRequest, offset uint64) string {
	name := pb.LogName(q.Origin, q.Shard)
	if p, given := ownership.ParseToken(name, q.Mark); given && p.Offset == offset && p.Incarnation != 0 {
		return q.Mark
	}
	if offset == 0 {
		return "" // which asks for the log from its start
	}
	if offset > r.view.Log(q.Origin).End {
		return ownership.Position{Origin: q.Origin, Offset: offset}.Token(name)
	}
	return r.view.Position(q.Origin, offset).Token(name)
}

// fateOfMark differs from a token's in that a reader whose place is in the log, but stranded, reads on to the rejoin.
// And one whose offset another entry has must not be given what follows that entry, whichever history is kept.
func (v *view) fateOfMark(p ownership.Position) ownership.Fate {
	switch log := v.Log(p.Origin); {
	case p.Incarnation == 0 || log.Has(p.Incarnation, p.Offset):
		return ownership.Served
	case p.Offset <= log.End && log.StrandingOf(p.Incarnation, p.Offset) == nil:
		return ownership.Lost
	default:
		return v.Fate(p)
	}
}

// LostMark is the answer to a mark whose entry is gone.
func LostMark() *pb.Error {
	return pb.Errorf(pb.Code_CODE_LOST, "entries that you were given were lost with their disks, and their offsets are used again; "+
		"read the log from its start, and the records for the rest")
}

// strayed tells a reader whose place is no longer in the log.
func (r *reading) strayed(q *pb.ReadLogRequest) *pb.Error {
	log, fate := r.view.Log(q.Origin), ownership.Served
	var marked uint64
	if q.Mark != "" {
		p, authenticity := r.view.authenticate(pb.LogName(q.Origin, q.Shard), q.Mark)
		if authenticity == ownership.Forged || p.Origin != q.Origin {
			return pb.Errorf(pb.Code_CODE_INVALID, "the mark is damaged, or is of another log; send it exactly as it was given")
		}
		if fate = r.view.fateOfMark(p); p.Incarnation != 0 {
			marked = p.Offset
		}
	}
	if fate == ownership.Served && q.Origin != r.view.Region && r.view.ForkOpen() && logCursor(log, q) > log.End {
		fate = ownership.Stranded
	}
	switch fate {
	case ownership.Stranded:
		return r.stranded("a takeover cut this log off at offset %d, and the entries that you were given after it are stranded; "+
			"take them back, and read on from that offset", r.view.ForkOffset)
	case ownership.Lost:
		return LostMark()
	default:
		return r.ambiguous(q, marked)
	}
}

// ambiguous refuses an offset that may have named two entries. The reader's mark, if it has one, vouches for the log up to marked.
//
//  1. A reader is given East's entries up to offset 20. The last ten have not crossed the link, and East loses its disks.
//  2. East writes other entries at offsets 11 to 30.
//  3. The reader asks for what follows 20, and would miss ten writes.
//
// Nothing that is left says how far the lost entries went, or when their last reader will return. So this holds
// for every offset past the start of a loss window, and still holds once the loss is cleared.
func (r *reading) ambiguous(q *pb.ReadLogRequest, marked uint64) *pb.Error {
	if q.Mark == "" && q.After == nil {
		return nil
	}
	log, name := r.view.Log(q.Origin), pb.LogName(q.Origin, q.Shard)
	after := logCursor(log, q)
	for _, record := range slices.Backward(r.view.losses) {
		if w := record.Loss.Window; w.Log == name && marked <= w.AfterOffset && w.AfterOffset < after {
			r.preferLeader()
			e := pb.Errorf(pb.Code_CODE_LOST, "this log may have lost entries after offset %d and used their offsets again, so follow it by mark. "+
				"If you had your offset before loss %s, read again from offset %[1]d; if not, send this error's token as the mark", w.AfterOffset, record.Loss.Id)
			e.Token = r.markAt(q, min(after, log.End))
			return e
		}
	}
	return nil
}

func (r *reading) readLog(q *pb.ReadLogRequest) *pb.Response {
	if e := r.regaining(q.Origin); e != nil {
		return e.Response()
	}
	if e := r.strayed(q); e != nil {
		return e.Response()
	}
	log := r.view.Log(q.Origin)
	after := logCursor(log, q)
	if q.Mark == "" && q.After == nil {
		r.preferLeader() // A reader may begin at the end that it is told, and must not then be given what was acknowledged before it asked.
	}
	page := &pb.ReadLogResponse{End: log.End}
	if after >= log.End {
		if r.answer, page.Mark = Early, r.markAt(q, after); q.WaitMs == 0 {
			r.preferLeader() // This replica may just be behind, and the reader will not wait for it.
		}
		return &pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}}
	}
	room := newPage(q.Limit)
	for i, raw := range r.entries(q.Origin, after+1, log.End, room.items, room.bytes) {
		e, offset := &shardpb.Entry{}, after+1+uint64(i)
		r.Check(e.UnmarshalVTUnsafe(raw))
		by, _ := log.StrandedBy(offset)
		erased := r.isErased(r.view.Position(q.Origin, offset), e, by != 0)
		if erased {
			e.Ops = nil
		}
		for _, op := range e.Ops {
			op.Value = r.Decompress(e.Tenant, op.Value)
		}
		if !room.takeWhole(e.SizeVT() + limits.DecodedItemBytes*(1+len(e.Ops)+len(e.Handovers))) {
			break
		}
		described := r.describeEntry(offset, e, by != 0)
		described.Erased = erased
		page.Items = append(page.Items, described)
	}
	if len(page.Items) == 0 {
		if q.After == nil && q.Mark == "" {
			r.answer = Unfit // it was trimmed just now
		}
		return pb.Errorf(pb.Code_CODE_TRIMMED, "the log no longer has the entries after offset %d; read it from its start, and the records for the rest", after).Response()
	}
	page.Mark = r.markAt(q, after+uint64(len(page.Items)))
	return &pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}}
}

func (r *reading) describeEntry(offset uint64, e *shardpb.Entry, stranded bool) *pb.LogEntry {
	described := &pb.LogEntry{
		Offset: offset, Kind: kindName(e.Kind), Stranded: stranded, UnixMs: e.UnixMs,
		Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: e.Ops, Term: ownership.Term(e.Term).Number(), Cut: e.ForkOffset,
	}
	for _, h := range e.Handovers {
		if h.Tenant != keyspace.Uncreated {
			described.Tenants = append(described.Tenants, &pb.Tenant{Name: h.Tenant, Shard: r.shard.ID, Home: h.Home, Owner: h.Owner, Epoch: h.Epoch})
		}
	}
	return described
}
