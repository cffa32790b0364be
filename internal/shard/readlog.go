package shard

import (
	"bytes"

	"tidewell.dev/homeport/internal/ownership"
	"tidewell.dev/homeport/internal/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// entries returns an unbroken run of a log from first on, which is empty if first has been trimmed.
func (r *reading) entries(origin pb.Region, first, last uint64, items, size int) (run [][]byte) {
	p := page{items, size}
	r.scan(r.entry(origin, first), r.entry(origin, last+1), func(key, value []byte) bool {
		if offsetOf(key) != first+uint64(len(run)) || !p.take(len(value)) {
			return false
		}
		run = append(run, bytes.Clone(value))
		return true
	})
	return run
}

// ReadBatch returns about size bytes of the outbox from an offset on, or nil if there are none to
// send. It blocks, and is safe from any goroutine.
func (s *Shard) ReadBatch(first uint64, size int) (batch *shardpb.Batch) {
	ok := s.look(func(r *reading) {
		by, last := r.view.Outbox.StrandedBy(first)
		entries := r.entries(s.region, first, last, size, size)
		if len(entries) > 0 && r.view.readable() && s.ahead.Load().interruptions == r.view.interruptions {
			batch = NewBatch(r.view.Account, first, entries)
			batch.StrandedBy = uint64(by)
		}
	})
	if !ok {
		return nil
	}
	return batch
}

// NewBatch labels a run of a shard's outbox for the link.
func NewBatch(a *ownership.Account, first uint64, entries [][]byte) *shardpb.Batch {
	return &shardpb.Batch{Origin: a.Region, Term: a.Term, First: first, Follows: a.Outbox.SpanAt(first - 1).Incarnation, Entries: entries}
}

func logCursor(log *ownership.Log, q *pb.ReadLogRequest) uint64 {
	if q.After == nil {
		return log.Trimmed
	}
	return *q.After
}

func (r *reading) readLog(q *pb.ReadLogRequest) *pb.Response {
	log := r.view.Log(q.Origin)
	after := logCursor(log, q)
	page := &pb.ReadLogResponse{End: log.End}
	if after >= log.End {
		r.answer = Early
		return &pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}}
	}
	room := newPage(q.Limit)
	for i, raw := range r.entries(q.Origin, after+1, log.End, room.items, room.bytes) {
		e, offset := &shardpb.Entry{}, after+1+uint64(i)
		r.check(e.UnmarshalVTUnsafe(raw))
		for _, op := range e.Ops {
			op.Value = r.unpack(op.Value)
		}
		if !room.take(e.SizeVT()) {
			break
		}
		by, _ := log.StrandedBy(offset)
		page.Items = append(page.Items, describeEntry(offset, e, by != 0))
	}
	if len(page.Items) == 0 {
		if q.After == nil {
			r.answer = Unfit // it was trimmed just now
		}
		return pb.Errorf(pb.Code_CODE_TRIMMED, "the log no longer has the entries after offset %d; read it from its start, and the records for the rest", after).Response()
	}
	return &pb.Response{Body: &pb.Response_ReadLog{ReadLog: page}}
}

func describeEntry(offset uint64, e *shardpb.Entry, stranded bool) *pb.LogEntry {
	described := &pb.LogEntry{
		Offset: offset, Kind: kindName(e.Kind), Stranded: stranded, UnixMs: e.UnixMs,
		Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: e.Ops, Term: ownership.Term(e.Term).Number(), Cut: e.Cut,
	}
	for _, h := range e.Handovers {
		if h.Tenant != unborn {
			described.Tenants = append(described.Tenants, &pb.Tenant{Name: h.Tenant, Home: h.Home, Owner: h.Owner, Epoch: h.Epoch})
		}
	}
	return described
}
