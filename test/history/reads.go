package history

import (
	"maps"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// floor is the least that a read must show, and why.
type floor struct {
	line *line
	seq  uint64
	why  any
}

// allows reports whether a line passes through the floor.
func (f floor) allows(l *line) bool {
	return f.line == nil || f.line == l || f.line.trunk == nil && f.seq <= l.fork
}

// reader walks through a tenant's reads in the order in which they were sent.
type reader struct {
	*tenant
	shown      map[string]floor   // by the token that a read returned
	byNode     map[string][]floor // what each node showed of its own region; why is the call
	passed     map[string][]floor // and what it showed of the other
	keys       []string           // all that were ever written, sorted
	pageBefore map[string]*Call   // the page of a snapshot that gave each cursor
}

func (t *tenant) checkReads() {
	r := reader{tenant: t, shown: map[string]floor{}, byNode: map[string][]floor{}, passed: map[string][]floor{}}
	r.pageBefore = map[string]*Call{}
	keys := map[string]bool{}
	for _, l := range t.lines {
		for key := range l.versions {
			keys[key] = true
		}
	}
	r.keys = slices.Sorted(maps.Keys(keys))
	for _, call := range t.calls {
		if !call.Request.Traits().Has(pb.OfRecords) {
			continue
		}
		if call.passedOn() {
			t.checkPassedOn(call)
		}
		if call.OK() || call.Code() == pb.Code_CODE_NOT_FOUND && !call.lacksIndex() {
			t.Reads++
			if call.Request.GetList().GetIndex() != "" {
				t.IndexPages++
			}
			r.checkServed(call)
			if call.Request.Traits().Has(pb.AtOwner) {
				r.checkLatest(call)
			}
			if call.Request.Traits().Has(pb.AtMoment) {
				r.checkSnapshot(call)
			}
		} else {
			r.checkRefused(call)
		}
	}
}

// checkPassedOn refuses a label that cannot be true, since the label changes what a read is held to.
func (t *tenant) checkPassedOn(call *Call) {
	inCut := slices.ContainsFunc(t.faults, func(f *Fault) bool {
		return f.Kind == Cut && f.Start < call.Start && f.overlaps(call.End, call.End)
	})
	if inCut || call.answeredBy() == call.Region {
		t.violate(rulePrefix, "a read says that it was passed on, but cannot have crossed the link", call)
	}
}

func tokenPresented(call *Call) string {
	if call.continuesSnapshot() { // It is read at the first page's token, which is in its cursor.
		return ""
	}
	return call.Request.GetGet().GetAfter() + call.Request.GetList().GetAfter() + call.Request.GetGetMany().GetAfter()
}

func tokenReturned(call *Call) string {
	return call.Response.GetGet().GetToken() + pageOf(call).GetToken() + call.Response.GetError().GetToken()
}

// checkRefused judges what a refusal says of the token of a write.
func (r *reader) checkRefused(call *Call) {
	if call.continuesSnapshot() && (call.Code() == pb.Code_CODE_STRANDED || call.Code() == pb.Code_CODE_LOST) {
		r.violate(ruleSnapshot, "a later page speaks of a token that its caller did not give", call)
	}
	w := r.tokens[tokenPresented(call)]
	if w == nil || w.tenant != r.name {
		return
	}
	truthful := true
	switch call.Code() {
	case pb.Code_CODE_STRANDED:
		// A takeover whose region lost its disks said so in good faith, if the loss is listed. So did one that later lost to a rival,
		// if it said that it might, or if the rival came back on disks from before it had rejoined.
		provisional := call.Response.GetError().GetProvisional()
		revocable := provisional || r.disksLostSince(call.Start)
		forgotten := r.disksLostIn(call.answeredBy(), call.Start) && r.lossListed(call.answeredBy())
		// Former disks that are let to take over are a rival too, though no directory may know of the first takeover.
		overruled := provisional && r.givenUpSince(call.answeredBy(), call.End)
		truthful = w.fate != survived || forgotten || overruled || revocable && r.rivalMayFollow(call.Start)
		truthful = truthful && !(call.Final && (w.fate == lost || provisional))
	case pb.Code_CODE_LOST:
		truthful = w.fate == lost || !call.Final && r.during(LostDisks, 0, call.End) != nil
	case pb.Code_CODE_NOT_CAUGHT_UP:
		truthful = !call.Final // at rest nothing is on its way
	case pb.Code_CODE_INVALID:
		truthful = false
	case pb.Code_CODE_TENANT_NOT_FOUND:
		truthful = w.fate != survived && !call.Final
	}
	if !truthful {
		r.violate(ruleToken, "a token was refused for an untrue reason", call, w)
	}
}

// checkServed looks for a point in the order that the read shows. It adds one demand at a time, so
// that the first to fail names the rule.
func (r *reader) checkServed(call *Call) {
	for _, record := range recordsRead(call) {
		if w := r.etags[record.Etag]; call.Final && w != nil && w.fate == lost {
			r.violate(ruleUnique, "a final record has the ETag of a write that is called lost", call, w)
		}
	}
	var floors []floor
	seq, ok := r.fit(call, r.linesSeenBy(call), floors)
	if !ok {
		if _, elsewhere := r.fit(call, r.lines, nil); elsewhere {
			r.violate(ruleBoth, "a region showed a write of the other's that did not survive", call)
		} else if !r.mayShowLostWrites(call) {
			r.violate(rulePrefix, "a read shows a state that the tenant was never in by then", r.contradiction(call)...)
		}
		return
	}
	named := seq // what the read proves by itself, without trusting its node
	for _, demand := range []struct {
		rule    Rule
		summary string
		floor   floor
	}{
		{ruleToken, "a read does not show what its token names", r.tokenFloor(call)},
		{ruleNeverLess, "a node showed less after its restart than before", r.restartFloor(call, r.byNode)},
		{ruleNeverLess, "a node showed less of the other region after its restart than before", r.passedFloor(call)},
		{ruleSaved, "the final records are not what the surviving writes leave", r.finalFloor(call)},
	} {
		if demand.floor.line == nil {
			continue
		}
		floors = append(floors, demand.floor)
		if seq, ok = r.fit(call, r.linesSeenBy(call), floors); !ok {
			if !r.mayShowLostWrites(call) {
				r.violate(demand.rule, demand.summary, demand.floor.why, call)
			}
			return
		}
		if demand.rule == ruleToken {
			named = seq
		}
	}
	if r.mayShowLostWrites(call) {
		return
	}
	floorsOf := r.byNode
	if call.passedOn() {
		floorsOf = r.passed
	}
	floorsOf[call.Node] = append(floorsOf[call.Node], floor{r.trunk, named, call})
	if token := tokenReturned(call); token != "" && named > r.shown[token].seq {
		r.shown[token] = floor{r.trunk, named, call}
	}
}

// mayShowLostWrites reports whether the read may show writes of which no trace is left.
func (r *reader) mayShowLostWrites(call *Call) bool {
	if call.Final || !r.traceMayBeLost(call.answeredBy(), call.Start) {
		return false
	}
	// Even so, a token that names a surviving write after the loss began must be honoured.
	w := r.tokens[tokenPresented(call)]
	return (r.lossReported || r.oldDisksOwnUp(call.Start)) && (w == nil || r.traceMayBeLost(call.answeredBy(), w.sent))
}

// linesSeenBy returns the trunk and the branches that the call's region wrote itself. A write
// that reached the other region is before every cut, unless that region then lost it, or its side of a fork was given up.
func (r *reader) linesSeenBy(call *Call) []*line {
	if len(r.lines) == 1 || r.copyGivenUp(call.answeredBy(), call.Start) {
		return r.lines
	}
	return slices.DeleteFunc(slices.Clone(r.lines), func(l *line) bool {
		return l != r.trunk && writerOf(l.writes[0].epoch) != call.answeredBy() && !r.forkChosenAgainst(l.writes[0], call)
	})
}

func (r *reader) tokenFloor(call *Call) floor {
	token := tokenPresented(call)
	if w := r.tokens[token]; w != nil && w.tenant == r.name {
		if len(w.acks) > 0 {
			return floor{w.line, w.seq, w.acks[0]}
		}
		return floor{w.line, w.seq, w}
	}
	return r.shown[token]
}

// passedFloor holds only a read that was passed on, since the node's own region may still be behind.
func (r *reader) passedFloor(call *Call) floor {
	if !call.passedOn() {
		return floor{}
	}
	return r.restartFloor(call, r.passed)
}

// restartFloor is the most that the call's node showed, among those floors, before it last crashed.
func (r *reader) restartFloor(call *Call, byNode map[string][]floor) (most floor) {
	var crash *Fault
	for _, f := range r.faults {
		if f.Kind == Crash && f.Target == call.Node && f.Start < call.Start {
			crash = f
		}
	}
	if crash == nil || call.continuesSnapshot() || r.disksLostIn(call.Region, 0) {
		return floor{}
	}
	shown := byNode[call.Node]
	// Reads before the crash are all behind us, so all but the highest of them can be dropped.
	kept := shown[:0]
	for _, f := range shown {
		if f.why.(*Call).End >= crash.Start {
			kept = append(kept, f)
		} else if f.seq >= most.seq {
			most = f
		}
	}
	if most.line != nil {
		kept = append(kept, most)
	}
	byNode[call.Node] = kept
	return most
}

func (r *reader) finalFloor(call *Call) floor {
	if !call.Final {
		return floor{}
	}
	if last := r.trunk.write(r.trunk.end()); last != nil {
		return floor{r.trunk, last.seq, last}
	}
	return floor{r.trunk, r.trunk.end(), r.info}
}
