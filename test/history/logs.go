package history

import (
	"cmp"
	"fmt"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkLogs judges each final log by itself, and then what readers were given along the way.
func (c *checker) checkLogs() {
	for _, name := range c.logNames() {
		c.checkLog(name, c.mergedLog(name))
	}
	for _, call := range c.calls {
		if !call.Final && call.Response.GetReadLog() != nil && !c.entriesMayBeLost(call) {
			c.checkLogRead(call)
		}
	}
}

func (c *checker) checkLog(name logName, entries []*pb.LogEntry) {
	latest := map[string]*pb.LogEntry{}
	for i, entry := range entries {
		if i > 0 && entry.Offset <= entries[i-1].Offset {
			c.violate(ruleOrder, fmt.Sprintf("the offsets of %v do not rise", name), entries[i-1], entry)
		}
		if entry.Kind != "write" {
			continue
		}
		if entry.Erased && !c.reused[entry.Tenant] {
			c.violate(ruleLogStable, "a write is erased, and its tenant was not deleted", entry)
		}
		if entry.Erased && len(entry.Ops) > 0 {
			c.violate(ruleDeleted, "an erased write has operations", entry)
		}
		if writerOf(entry.Epoch) != name.origin {
			c.violate(ruleOneWriter, fmt.Sprintf("%v holds a write under the other region's epoch", name), entry)
		}
		if entry.Stranded || entry.Erased && c.reused[entry.Tenant] {
			continue
		}
		if before := latest[entry.Tenant]; before != nil && entry.Seq <= before.Seq {
			c.violate(ruleOrder, fmt.Sprintf("%v holds a tenant's writes out of order", name), before, entry)
		}
		latest[entry.Tenant] = entry
	}
}

// checkLogRead requires a page that was read during the run to be a stretch of the final log.
// Its entries may have been flagged as stranded since, which is how its reader is told.
func (c *checker) checkLogRead(call *Call) {
	request := call.Request.GetReadLog()
	final := c.mergedLog(logOf(request))
	find := func(offset uint64) (int, bool) {
		return slices.BinarySearchFunc(final, offset, func(e *pb.LogEntry, offset uint64) int { return cmp.Compare(e.Offset, offset) })
	}
	next, anchored := 0, false
	if request.After != nil {
		next, anchored = find(max(*request.After, c.offsetOfMark(request.Mark))) // the later place counts
		next++
	}
	for _, entry := range call.Response.GetReadLog().Items {
		if len(final) == 0 || entry.Offset < final[0].Offset {
			continue // trimmed since
		}
		i, found := find(entry.Offset)
		switch {
		case !found:
			c.violate(ruleLogStable, "an entry has left the middle of its log", call, entry)
		case !sameEntry(entry, final[i]):
			c.violate(ruleLogStable, "an offset names two entries", call, entry, final[i])
		case anchored && i != next:
			c.violate(ruleLogStable, "a reader was given entries with a gap or a repeat", call, entry)
		}
		next, anchored = i+1, found
	}
}

// offsetOfMark returns the lowest offset that was refused as lost with this mark to use in its place, or zero.
func (c *checker) offsetOfMark(mark string) uint64 {
	if mark == "" {
		return 0
	}
	var offsets []uint64
	for _, call := range c.calls {
		if read := call.Request.GetReadLog(); read != nil && call.Response.GetError().GetToken() == mark {
			offsets = append(offsets, read.GetAfter())
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	return slices.Min(offsets)
}

func sameEntry(early, late *pb.LogEntry) bool {
	return early.Kind == late.Kind && early.Tenant == late.Tenant && early.Epoch == late.Epoch && early.Seq == late.Seq &&
		(late.Erased || !early.Erased && contentOf(early.Ops) == contentOf(late.Ops)) && (late.Stranded || !early.Stranded)
}
