package reads

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// entries returns a log from first on, with no gap, or nothing if first has been trimmed.
func (r *Reading) entries(origin pb.Region, first, last uint64, items, size int) (entries [][]byte) {
	if first <= r.View.Log(origin).Trimmed {
		return nil
	}
	return r.entriesToShow(origin, first, last, items, size)
}

// entriesToShow is entries for a reader of the log or the feed, who may also have those that only a purge has trimmed.
func (r *Reading) entriesToShow(origin pb.Region, first, last uint64, items, size int) (entries [][]byte) {
	if first <= r.View.Log(origin).Dropped() {
		return nil
	}
	next, room := first, apply.Page{Items: items, Bytes: size}
	var stints machine.Stints
	r.Runs(r.Log(origin), first, func(in keyspace.Run) bool {
		stints.GiveWayIfDue(r.shard.M)
		if r.View.Damaged && len(entries) == 0 && !in.Holds(next) {
			return true // In a reassembled log, a longer run from another replica may follow.
		}
		for _, raw := range in.From(next) {
			if next > last || !room.Take(len(raw)) {
				return false
			}
			entries, next = append(entries, raw), next+1
		}
		return in.Holds(next-1) && next <= last && !room.Full()
	})
	return entries
}

// logCursor returns the offset after which to read. Of a mark and an offset the later counts, since a page's cursor may be sent beside
// the mark that the page was asked for with.
func logCursor(log *ownership.Log, q *pb.ReadLogRequest) uint64 {
	if q.Mark == "" && q.After == nil {
		return log.Dropped()
	}
	p, _ := ownership.ParseToken(pb.LogName(q.Origin, q.Shard), q.Mark) // a token whose tenant is the log
	return max(p.Offset, q.GetAfter())
}

// logMarkAt returns the mark of a reader that has the log up to an offset. Past this replica's end it has no incarnation, and says no more than the offset.
func (r *Reading) logMarkAt(q *pb.ReadLogRequest, offset uint64) string {
	name := pb.LogName(q.Origin, q.Shard)
	if p, given := ownership.ParseToken(name, q.Mark); given && p.Offset == offset && p.Incarnation != 0 {
		return q.Mark
	}
	if offset == 0 {
		return "" // which asks for the log from its start
	}
	if offset > r.View.Log(q.Origin).End {
		return ownership.Position{Origin: q.Origin, Offset: offset}.Token(name)
	}
	return r.View.Position(q.Origin, offset).Token(name)
}

// LostMark is the answer to a mark whose entry is gone.
func LostMark() *pb.Error {
	return pb.Errorf(pb.Code_CODE_LOST, "entries that you were given were lost with their disks, and their offsets are used again; "+
		"read the log from its start, and the records for the rest")
}

// strayed tells a reader whose place is no longer in the log.
func (r *Reading) strayed(q *pb.ReadLogRequest) *pb.Error {
	log, fate := r.View.Log(q.Origin), ownership.Served
	var marked uint64
	if q.Mark != "" {
		p, authenticity := r.View.Authenticate(pb.LogName(q.Origin, q.Shard), q.Mark)
		if authenticity == ownership.Forged || p.Origin != q.Origin {
			return pb.Errorf(pb.Code_CODE_INVALID, "the mark is damaged, or is of another log; send it exactly as it was given")
		}
		if fate = r.View.FateOfLogMark(p); p.Incarnation != 0 {
			marked = p.Offset
		}
	}
	if fate == ownership.Served && q.Origin != r.View.Region && r.View.ForkOpen() && logCursor(log, q) > log.End {
		fate = ownership.Stranded
	}
	switch fate {
	case ownership.Stranded:
		return r.stranded("a takeover cut this log off at offset %d, and the entries that you were given after it are stranded; "+
			"take them back, and read on from that offset", r.View.ForkOffset)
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
func (r *Reading) ambiguous(q *pb.ReadLogRequest, marked uint64) *pb.Error {
	if q.Mark == "" && q.After == nil {
		return nil
	}
	log, name := r.View.Log(q.Origin), pb.LogName(q.Origin, q.Shard)
	after := logCursor(log, q)
	for _, record := range slices.Backward(r.View.Losses) {
		if w := record.Loss.Window; w.Log == name && marked <= w.AfterOffset && w.AfterOffset < after {
			r.preferLeader()
			e := pb.Errorf(pb.Code_CODE_LOST, "this log may have lost entries after offset %d and used their offsets again, so follow it by mark. "+
				"If you had your offset before loss %s, read again from offset %[1]d; if not, send this error's token as the mark", w.AfterOffset, record.Loss.Id)
			e.Token = r.logMarkAt(q, min(after, log.End))
			return e
		}
	}
	return nil
}

func (r *Reading) readLog(q *pb.ReadLogRequest) *pb.Response {
	if e := r.regaining(q.Origin); e != nil {
		return e.Response()
	}
	if e := r.strayed(q); e != nil {
		return e.Response()
	}
	log := r.View.Log(q.Origin)
	after := logCursor(log, q)
	if q.Mark == "" && q.After == nil {
		r.preferLeader() // A reader may begin at the end that it is told, and must not then be given what was acknowledged before it asked.
	}
	page := &pb.ReadLogResponse{End: log.End}
	if after >= log.End {
		if r.answer, page.Mark = Early, r.logMarkAt(q, after); q.WaitMs == 0 {
			r.preferLeader() // This replica may just be behind, and the reader will not wait for it.
		}
		return &pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}}
	}
	room := apply.NewPage(q.Limit)
	for i, raw := range r.entriesToShow(q.Origin, after+1, log.End, room.Items, room.Bytes) {
		e, offset := &shardpb.Entry{}, after+1+uint64(i)
		r.Check(e.UnmarshalVTUnsafe(raw))
		by, _ := log.StrandedBy(offset)
		erased := e.Blanked || r.isErased(r.View.Position(q.Origin, offset), e, by != 0)
		if erased {
			e.Ops = nil
		}
		for _, op := range e.Ops {
			op.Value = r.Decompress(e.Tenant, op.Value)
		}
		if !room.TakeWhole(e.SizeVT() + limits.DecodedItemBytes*(1+len(e.Ops)+len(e.Handovers))) {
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
	page.Mark = r.logMarkAt(q, after+uint64(len(page.Items)))
	return &pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}}
}

func (r *Reading) describeEntry(offset uint64, e *shardpb.Entry, stranded bool) *pb.LogEntry {
	described := &pb.LogEntry{
		Offset: offset, Kind: rules.KindName(e.Kind), Stranded: stranded, UnixMs: e.UnixMs, Expired: e.Expired,
		Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: e.Ops, Term: ownership.Term(e.Term).Number(), Cut: e.ForkOffset,
	}
	for _, h := range e.Handovers {
		if h.Tenant != keyspace.Uncreated {
			described.Tenants = append(described.Tenants, &pb.Tenant{Name: h.Tenant, Shard: r.shard.ID, Home: h.Home, Owner: h.Owner, Epoch: h.Epoch})
		}
	}
	return described
}

// ReadBatch returns about size bytes of the outbox from an offset on, or nil if there are none to
// send. It blocks, and is safe from any goroutine.
func (s *Replica) ReadBatch(first uint64, size int) (batch *shardpb.Batch) {
	ok := s.Look(func(r *Reading) {
		by, last := r.View.Outbox.StrandedBy(first)
		entries := r.entries(s.Region, first, last, size, size)
		if len(entries) > 0 && r.View.FitToRead() && s.Ahead.Load().Interruptions == r.View.Interruptions {
			batch = NewBatch(r.View.ShardState, s.Ahead.Load().Sending, first, entries)
			batch.StrandedBy = uint64(by)
		}
	})
	if !ok {
		return nil
	}
	return batch
}

func NewBatch(a *ownership.ShardState, keys cache.SendersKeys, first uint64, entries [][]byte) *shardpb.Batch {
	return &shardpb.Batch{
		Origin: a.Region, Term: a.Term, First: first, Follows: a.Outbox.SpanAt(first - 1).Incarnation, Entries: entries,
		AgeSeconds: keys.AgeSeconds, KeysShared: keys.Shared,
	}
}
