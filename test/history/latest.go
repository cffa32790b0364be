package history

import (
	"cmp"
	"fmt"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shownBy returns the epoch and the seq that a read says it is as of.
func shownBy(call *Call) (epoch, seq uint64) {
	get, page, missing := call.Response.GetGet(), pageOf(call), call.Response.GetError()
	return cmp.Or(get.GetEpoch(), page.GetEpoch(), missing.GetEpoch()), cmp.Or(get.GetSeq(), page.GetSeq(), missing.GetSeq())
}

// checkLatest demands that a read with `latest` shows each write that was acknowledged before it was sent, unless a
// takeover had cut that off. checkServed judges whether it shows what it says.
func (r *reader) checkLatest(call *Call) {
	r.LatestReads++
	if call.Response.Unconfirmed {
		r.violate(ruleLatest, "a read with latest was answered without a lease", call)
	}
	epoch, seq := shownBy(call)
	missed := func(w *write) bool {
		ack := w.firstAck()
		switch {
		case ack == nil || ack.End >= call.Start || r.mayBeOfUndoneCreation(w):
			return false
		case r.during(FalseWord, ack.Start, call.End) != nil || w.fate == lost && r.during(LostDisks, ack.Start, call.End) != nil:
			return false
		case w.epoch == epoch && writerOf(epoch) == call.answeredBy():
			return w.seq > seq && r.during(LostDisks, ack.Start, call.End) == nil
		default: // A survivor may still show the epoch from before its takeover.
			return (w.seq > seq || w.epoch > epoch) && w.fate == survived && !r.mayBeUndone(ack)
		}
	}
	if i := slices.IndexFunc(r.writes, missed); i >= 0 {
		r.violate(ruleLatest, "a read with latest lacks a write that was acknowledged before it", r.writes[i].firstAck(), call)
	}
}

// continuesSnapshot reports whether a call asks for a later page of a snapshot.
func (c *Call) continuesSnapshot() bool {
	return c.Request.GetList().GetSnapshot() && c.Request.GetList().Cursor != ""
}

// checkSnapshot demands that a page is as of the same write as the one whose cursor it was asked with.
func (r *reader) checkSnapshot(call *Call) {
	page := call.Response.GetList()
	if call.continuesSnapshot() {
		r.SnapshotPages++
		before := r.pageBefore[pageName(call.Request.GetList(), call.Request.GetList().Cursor)]
		if was := before.Response.GetList(); was.Seq != page.Seq || was.Token != page.Token {
			r.violate(ruleSnapshot, "two pages of a snapshot are as of different writes", before, call)
		}
	}
	r.pageBefore[pageName(call.Request.GetList(), page.Next)] = call
}

// listedEarlier reports whether a key was for the pages before a page of a list.
func (r *reader) listedEarlier(call *Call, key string, precedes func(a, b string) bool) bool {
	request, items := call.Request.GetList(), call.Response.GetList().Items
	var earlier []*pb.Record
	if call.continuesSnapshot() {
		earlier = r.pageBefore[pageName(request, request.Cursor)].Response.GetList().Items
	}
	if len(earlier) > 0 {
		return !precedes(earlier[len(earlier)-1].Key, key)
	}
	// Cursors are opaque, so any other page answers only from its own first item on.
	return request.Cursor != "" && (len(items) == 0 || precedes(key, items[0].Key))
}

// pageName tells apart the pages that different lists reach by the same cursor.
func pageName(list *pb.ListRequest, cursor string) string {
	return fmt.Sprintln(cursor, list.Reverse, list.GetEq(), "from", list.GetStart(), "to", list.GetEnd())
}
