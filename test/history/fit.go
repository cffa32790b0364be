package history

import (
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// fit looks on the lines for a position above the floors that the read shows. It returns how much
// of the trunk the read must have included, whichever of them it was.
func (r *reader) fit(call *Call, lines []*line, floors []floor) (trunkSeq uint64, ok bool) {
	for _, l := range lines {
		from, allowed := uint64(0), true
		for _, f := range floors {
			from, allowed = max(from, f.seq), allowed && f.allows(l)
		}
		if !allowed || call.Final && l != r.trunk {
			continue
		}
		seq, found := r.firstShown(call, l, from)
		if w := l.write(seq); !found || w != nil && w.sent > call.End {
			continue
		}
		if l != r.trunk {
			seq = min(seq, l.fork)
		}
		if !ok || seq < trunkSeq {
			trunkSeq, ok = seq, true
		}
	}
	return trunkSeq, ok
}

// firstShown returns the first position of a line, from a given one on, that the read shows.
func (r *reader) firstShown(call *Call, l *line, from uint64) (uint64, bool) {
	if page := pageOf(call); page != nil {
		if w := l.write(page.Seq); page.Seq < from || page.Seq > l.end() || w != nil && w.epoch > page.Epoch {
			return 0, false
		}
		_, differs := r.firstDifference(call, l)
		return page.Seq, !differs
	}
	key, got := call.Request.GetGet().Key, call.Response.GetGet()
	if got.GetSeq() != 0 {
		v, sure := l.at(key, got.Seq)
		return got.Seq, from <= got.Seq && got.Seq <= l.end() && (!sure || v.shows(got.Value, got.Etag))
	}
	if w := r.etags[got.GetEtag()]; w != nil && l.write(w.seq) == w {
		from = max(from, w.seq) // only a shortcut
	}
	for seq, more := from, from <= l.end(); more; seq, more = l.nextChange(key, seq) {
		if v, sure := l.at(key, seq); !sure || v.shows(got.GetValue(), got.GetEtag()) {
			return seq, true
		}
	}
	return 0, false
}

// firstDifference compares a page with a line at the page's own position.
func (r *reader) firstDifference(call *Call, l *line) (key string, differs bool) {
	if call.Request.GetGetMany() != nil {
		return firstDifferenceOfMany(call, l)
	}
	if call.Request.GetList().Index != nil {
		return r.firstDifferenceOfIndex(call, l)
	}
	request, page := call.Request.GetList(), call.Response.GetList()
	precedes := func(a, b string) bool { return a != b && (a < b) != request.Reverse }
	listed := map[string]bool{}
	for i, item := range page.Items {
		v, sure := l.at(item.Key, page.Seq)
		if sure && !v.shows(item.Value, item.Etag) || !inRange(request, item.Key) ||
			i > 0 && !precedes(page.Items[i-1].Key, item.Key) {
			return item.Key, true
		}
		listed[item.Key] = true
	}
	n := len(page.Items)
	for _, key := range r.keys {
		before := r.listedEarlier(call, key, precedes)
		beyond := page.Next != "" && (n == 0 || precedes(page.Items[n-1].Key, key))
		if listed[key] || before || beyond || !inRange(request, key) {
			continue
		}
		if v, sure := l.at(key, page.Seq); sure && len(v.value) > 0 {
			return key, true
		}
	}
	return "", false
}

func inRange(list *pb.ListRequest, key string) bool {
	return strings.HasPrefix(key, list.Prefix) && key >= list.GetStart() && (list.GetEnd() == "" || key < list.GetEnd())
}

func firstDifferenceOfMany(call *Call, l *line) (key string, differs bool) {
	keys, read := call.Request.GetGetMany().Keys, call.Response.GetGetMany()
	if len(read.Items) != len(keys) {
		return keys[0], true
	}
	for i, item := range read.Items {
		v, sure := l.at(keys[i], read.Seq)
		if item.Key != keys[i] || item.Absent != (len(item.Value) == 0) || sure && !v.shows(item.Value, item.Etag) {
			return keys[i], true
		}
	}
	return "", false
}

// pageOf returns the answer to a list, or that to a read of many keys in the same form, or nil.
func pageOf(call *Call) *pb.ListResponse {
	if read := call.Response.GetGetMany(); read != nil {
		return &pb.ListResponse{Items: read.Items, Epoch: read.Epoch, Seq: read.Seq, Token: read.Token}
	}
	return call.Response.GetList()
}

// contradiction returns a read that fits nowhere, and the nearest thing that contradicts it.
func (r *reader) contradiction(call *Call) []any {
	if page := pageOf(call); page != nil {
		if key, differs := r.firstDifference(call, r.trunk); differs {
			v, _ := r.trunk.at(key, page.Seq)
			return []any{call, "at that seq, for " + key + ", " + v.String()}
		}
	} else if w := r.etags[call.Response.GetGet().GetEtag()]; w != nil {
		return []any{call, "its ETag is of " + w.String()}
	}
	return []any{call}
}
