package bench

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// write is a commit under way. It ends only when its outcome is certain, since the oracle must know
// what became of every write.
type write struct {
	oracle.Write
	request *pb.Request
	// repeatIn is where it is sent a second time, if it is: at once, or after the first answer.
	repeatIn     pb.Region
	repeatAtOnce bool

	// Under the tenant's lock.
	sendings     int // not yet ended
	acknowledged bool
	condemned    bool // its condition failed
}

// sending is one buyer's attempt to have a write applied.
type sending struct {
	operation
	write *write
	// timed is false for a repeat, and once the buyer has given up.
	timed   bool
	inDoubt bool // an attempt may have been applied
	sentFar bool
}

// bulkyBytes of documents take long enough to make that they would hold up a pacer's next arrivals.
const bulkyBytes = 16 << 10

func (p *pacer) startWrite(op operation, k kind) {
	w, t := p.newWrite(op.tenant), op.tenant
	t.mu.Lock()
	switch k {
	case insert:
		w.Keys = []uint32{t.next}
	case remove:
		w.Keys, w.Deletes = []uint32{t.oldest}, true
		t.oldest = min(t.oldest+1, t.next)
	case batch:
		w.Keys = p.drawKeys(t, p.plan.BatchSize)
	default:
		w.Keys = []uint32{p.drawKey(t)}
	}
	t.begin(w)
	t.mu.Unlock()
	if len(w.Keys)*p.Workload.ValueBytes.Median < bulkyBytes {
		p.compose(t, w, "", p.content)
		w.launch(op)
		return
	}
	p.unanswered.Add(1)
	go func(seed uint64) {
		defer p.unanswered.Add(-1)
		p.compose(t, w, "", rand.New(rand.NewPCG(seed, 0)))
		w.launch(op)
	}(p.content.Uint64())
}

func (p *pacer) newWrite(t *tenant) *write {
	w := &write{sendings: 1}
	if p.random.Float64() < p.plan.RetryShare {
		w.sendings, w.repeatIn, w.repeatAtOnce = 2, p.regionFor(t, p.plan.RemoteWriteShare), p.random.IntN(2) == 0
	}
	return w
}

// drawKeys returns distinct keys: one that is drawn twice gives way to its neighbour.
func (p *pacer) drawKeys(t *tenant, n int) []uint32 {
	keys := make([]uint32, n)
	for i := range keys {
		keys[i] = p.drawKey(t)
	}
	slices.Sort(keys)
	for i := 1; i < n; i++ {
		keys[i] = max(keys[i], keys[i-1]+1)
	}
	return keys
}

// begin tells the oracle of a write. The lock is held.
func (t *tenant) begin(w *write) {
	if !w.Deletes {
		t.next = max(t.next, w.Keys[len(w.Keys)-1]+1)
	}
	t.order.Begin(&w.Write)
}

// compose makes the request of a write that has begun.
func (r *run) compose(t *tenant, w *write, etag string, random *rand.Rand) {
	commit := &pb.CommitRequest{Tenant: t.name, IdempotencyKey: r.keyPrefix(t) + strconv.FormatUint(uint64(w.Serial), 36)}
	if w.Deletes {
		commit.Ops = []*pb.Op{{Key: oracle.KeyName(w.Keys[0])}}
	} else {
		commit.Ops = puts(t, w.Keys, oracle.Stamp{Run: r.id, Serial: w.Serial}, r.Workload.ValueBytes, random)
	}
	if w.If != nil {
		commit.Ops[0].IfMatch, commit.Ops[0].IfAbsent = etag, w.If.Version == oracle.Absent
	}
	w.request = &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}

// keyPrefix starts the idempotency keys of a tenant's writes in this run. The serial ends them.
func (r *run) keyPrefix(t *tenant) string {
	return strconv.FormatUint(uint64(r.id)<<24|uint64(t.rank), 36) + "-"
}

// serialOf returns the write of this run that has an idempotency key, if one does.
func (r *run) serialOf(t *tenant, key string) (uint32, bool) {
	digits, ours := strings.CutPrefix(key, r.keyPrefix(t))
	serial, err := strconv.ParseUint(digits, 36, 32)
	return uint32(serial), ours && err == nil
}

func (w *write) launch(op operation) {
	(&sending{operation: op, write: w, timed: true}).dispatch()
	if w.repeatAtOnce {
		w.repeat(op)
	}
}

func (w *write) repeat(op operation) {
	op.region, op.moved = op.run.avoidDown(w.repeatIn), false
	(&sending{operation: op, write: w}).dispatch()
}

func (s *sending) dispatch() {
	s.sentFar = s.far()
	s.send(s.write.request, s.sentFar && s.run.regions[s.region].parted.Load(), s.answered)
}

func (s *sending) answered(result client.Result) {
	defer s.run.unanswered.Add(-1)
	w, refusal := s.write, result.Err
	if refusal == nil {
		s.acknowledged(result.Response.GetCommit(), result.Attempts > 1)
		return
	}
	series := results.Write
	if s.far() {
		series = results.FarWrite
	}
	// The key is judged before the condition, so no earlier attempt was applied either.
	if refusal.Code == pb.Code_CODE_PRECONDITION_FAILED && w.If != nil {
		if s.timed {
			s.record(series, conditionFailed, "")
		}
		s.end(func() { w.condemned = true })
		return
	}
	s.inDoubt = s.inDoubt || refusal.OutcomeUnknown
	if s.timed && s.moveOn(refusal) {
		s.dispatch()
		return
	}
	if s.timed {
		s.refuse(series, refusal)
	} else if !refusal.Code.Passing() && refusal.Code != pb.Code_CODE_DISK_FULL {
		s.run.wrong(s.tenant, "a repeat of write %d was refused: %v", w.Serial, refusal)
	}
	if s.timed = false; s.inDoubt && (refusal.Code.Passing() || refusal.Code == pb.Code_CODE_DISK_FULL) {
		s.settleLater()
	} else {
		s.end(func() {})
	}
}

// settleLater repeats a write that the buyer gave up on, until an answer says where it stands.
func (s *sending) settleLater() {
	r := s.run
	if r.now() > r.Workload.Length()+r.Patience {
		return
	}
	r.unanswered.Add(1)
	time.AfterFunc(min(max((r.now()-s.intended)/4, 100*time.Millisecond), 5*time.Second), func() {
		defer r.unanswered.Add(-1)
		s.region = r.avoidDown(s.tenant.owner())
		s.send(s.write.request, true, s.answered)
	})
}

func (s *sending) acknowledged(ack *pb.CommitResponse, retried bool) {
	t, w := s.tenant, s.write
	written := token{text: ack.GetToken(), at: oracle.Position{Epoch: ack.GetEpoch(), Seq: ack.GetSeq()}, key: w.Keys[0]}
	t.learnEpoch(written.at.Epoch)
	switch {
	case !s.timed:
	// A far write that is retried through a takeover ends up at the owner, but that is not why it waited.
	case s.region != ownerOf(written.at.Epoch) || s.sentFar && retried:
		s.record(results.FarWrite, served, "")
	default:
		s.record(results.Write, served, "")
		s.run.offerToProbe(t, written)
	}
	s.end(func() {
		w.acknowledged = true
		t.order.Acknowledged(&w.Write, written.at)
		if written.at.Compare(t.latest.at) > 0 {
			t.latest = written
		}
	})
}

// end notes the sending's outcome under the tenant's lock, and ends the write or repeats it.
func (s *sending) end(note func()) {
	t, w := s.tenant, s.write
	t.mu.Lock()
	note()
	w.sendings--
	again := w.sendings > 0 && !w.repeatAtOnce
	if w.sendings == 0 {
		if w.condemned && !w.acknowledged {
			t.order.ConditionFailed(&w.Write)
		}
		t.order.End(&w.Write)
	}
	t.mu.Unlock()
	if again {
		w.repeat(s.operation)
	}
}

// conditional is a read, and then a write on condition that the record is still as it was read.
// The write is due a fixed time after the read was, so a slow read cannot slow the arrivals.
type conditional struct {
	operation
	write *write
	due   time.Duration
	// waits counts down what must come before the write: the read's answer, and the time.
	waits atomic.Int32
	etag  string
	seed  uint64
}

func (p *pacer) startConditional(op operation) {
	c := &conditional{operation: op, write: p.newWrite(op.tenant), due: op.intended + thinkTime, seed: p.content.Uint64()}
	c.intended = c.due
	c.waits.Store(2)
	p.unanswered.Add(1)
	p.thinking = append(p.thinking, c)

	rd := &read{operation: op}
	rd.then = func(seen *oracle.Sight, etag string) {
		c.write.If, c.etag, c.region = seen, etag, rd.region
		c.proceed()
	}
	op.tenant.mu.Lock()
	rd.key = p.drawKey(op.tenant)
	op.tenant.mu.Unlock()
	rd.dispatch()
}

func (c *conditional) proceed() {
	if c.waits.Add(-1) > 0 {
		return
	}
	defer c.run.unanswered.Add(-1)
	t, w := c.tenant, c.write
	if w.If == nil {
		c.record(results.Write, refused, "unread")
		return
	}
	w.Keys = []uint32{w.If.Key}
	t.mu.Lock()
	t.begin(w)
	t.mu.Unlock()
	c.run.compose(t, w, c.etag, rand.New(rand.NewPCG(c.seed, 0)))
	w.launch(c.operation)
}
