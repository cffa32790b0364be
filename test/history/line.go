package history

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// slot is where a write stands in its tenant's order. Stranding can give one slot to two writes.
type slot struct {
	tenant     string
	epoch, seq uint64
}

// contentOf identifies what a write does, whatever its conditions. Its stock counts only if that is all that is left of it.
func contentOf(ops []*pb.Op) string {
	var b strings.Builder
	hasMore := slices.ContainsFunc(ops, func(op *pb.Op) bool { return !onStock(op) })
	for _, op := range ops {
		if hasMore && onStock(op) {
			continue
		}
		b.WriteString(op.Key)
		b.WriteByte(0)
		b.Write(op.Value)
		b.WriteByte(0)
	}
	return b.String()
}

type fate string

const (
	survived fate = "survived"
	stranded fate = "stranded"
	lost     fate = "lost"
)

// write is one commit that a region applied.
type write struct {
	slot
	ops  []*pb.Op
	fate fate
	line *line

	etag   string            // empty until an answer shows it
	acks   []*Call           // by start
	item   *pb.StrandedWrite // if it is in the ledger
	logged bool
	// expired says that no client made it, and expiry is what was seen of that.
	expired bool
	expiry  *Expiry
	// intent is what asked for it. It is nil if several intents have its content and none was
	// acknowledged with it.
	intent *intent
	// sent is the earliest time at which it can have been applied.
	sent time.Duration
}

func (w *write) String() string {
	if w.expired {
		return fmt.Sprintf("the expiry %s epoch %d seq %d %s (%s)", w.tenant, w.epoch, w.seq, describeOps(w.ops), w.fate)
	}
	return fmt.Sprintf("the write %s epoch %d seq %d %s, which %s", w.tenant, w.epoch, w.seq, describeOps(w.ops),
		map[fate]string{survived: "survived", stranded: "is in the ledger", lost: "is in no log and no ledger"}[w.fate])
}

// madeUp reports whether the write's item does not have its operations as they were sent.
func (w *write) madeUp() bool {
	return w.item.GetIncomplete() && contentOf(opsOf(w.item)) != contentOf(w.ops)
}

// firstAck returns the acknowledgement that arrived first, or nil.
func (w *write) firstAck() *Call {
	var first *Call
	for _, ack := range w.acks {
		if first == nil || ack.End < first.End {
			first = ack
		}
	}
	return first
}

// line is a run of one tenant's writes: its trunk, or a branch that leaves the trunk after fork.
// A position on a line is a sequence number, and stands for the state after that write.
type line struct {
	trunk    *line // nil on the trunk
	fork     uint64
	writes   []*write             // from fork+1 on; nil where the write is not known
	holes    []uint64             // the positions of those
	versions map[string][]version // by key, oldest first
}

// version is a record as some write left it. Its value is empty if it is absent.
type version struct {
	write *write // nil if the record was never written
	value []byte
	// unknown says that an add or a merge left it, and only the request tells of that.
	unknown bool
}

func (v version) seq() uint64 {
	if v.write == nil {
		return 0
	}
	return v.write.seq
}

func (v version) String() string {
	if v.write == nil {
		return "the record was never written"
	}
	return "the record is as left by " + v.write.String()
}

// shows reports whether a reader of this version could have got that document and ETag.
func (v version) shows(value []byte, etag string) bool {
	return bytes.Equal(v.value, value) && (len(value) == 0 || v.write.etag == "" || v.write.etag == etag)
}

func (l *line) end() uint64 { return l.fork + uint64(len(l.writes)) }

// extend adds the next write, or a hole if it is nil.
func (l *line) extend(w *write) {
	l.writes = append(l.writes, w)
	if w == nil {
		l.holes = append(l.holes, l.end())
		return
	}
	w.line = l
	if l.versions == nil {
		l.versions = map[string][]version{}
	}
	for _, op := range slices.Concat(w.item.GetAsked(), w.ops) { // An item may lack what its adds and merges left.
		if op.Check || op.Key == "" {
			continue
		}
		versions := l.versions[op.Key]
		if n := len(versions); n > 0 && versions[n-1].write == w {
			versions = versions[:n-1]
		}
		l.versions[op.Key] = append(versions, version{w, op.Value, op.Edits()})
	}
}

// write returns the write at a position, or nil.
func (l *line) write(seq uint64) *write {
	switch {
	case seq == 0 || seq > l.end():
		return nil
	case seq <= l.fork:
		return l.trunk.write(seq)
	}
	return l.writes[seq-l.fork-1]
}

// leadsTo reports whether the line ends with the records that a stranded write says it found.
func (l *line) leadsTo(w *write) bool {
	return w.item.GetBeforeUnknown() || !slices.ContainsFunc(w.item.GetOps(), func(op *pb.StrandedOp) bool {
		v, _ := l.at(op.Key, l.end())
		return !bytes.Equal(v.value, op.Before)
	})
}

// at returns a record at a position. It is not sure if an unknown write may have changed it since.
func (l *line) at(key string, seq uint64) (v version, sure bool) {
	if i := l.versionsUpTo(key, seq); i > 0 {
		v = l.versions[key][i-1]
		return v, !v.unknown && !l.holeIn(v.seq(), seq)
	}
	if l.trunk != nil {
		return l.trunk.at(key, min(seq, l.fork))
	}
	return version{}, !l.holeIn(0, seq)
}

// versionsUpTo counts the versions that this line's own writes have given a key by a position.
func (l *line) versionsUpTo(key string, seq uint64) int {
	i, _ := slices.BinarySearchFunc(l.versions[key], seq, func(v version, seq uint64) int {
		if v.seq() <= seq {
			return -1
		}
		return 1
	})
	return i
}

// holeIn reports whether a write after one position, up to and including another, is unknown.
func (l *line) holeIn(after, upTo uint64) bool {
	i, _ := slices.BinarySearch(l.holes, after+1)
	return i < len(l.holes) && l.holes[i] <= upTo
}

// nextChange returns the first position after seq at which a record may change.
func (l *line) nextChange(key string, seq uint64) (next uint64, ok bool) {
	if seq < l.fork {
		next, ok = l.trunk.nextChange(key, seq)
		if ok && next <= l.fork {
			return next, true
		}
	}
	next = l.end() + 1
	if i := l.versionsUpTo(key, seq); i < len(l.versions[key]) {
		next = l.versions[key][i].seq()
	}
	if i, _ := slices.BinarySearch(l.holes, seq+1); i < len(l.holes) {
		next = min(next, l.holes[i])
	}
	return next, next <= l.end()
}
