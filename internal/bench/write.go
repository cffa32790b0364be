package bench

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/limits"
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
	sendings        int // not yet ended
	acknowledged    bool
	conditionFailed bool
}

// bulkyBytes of documents take long enough to make that they would hold up a pacer's next arrivals.
const bulkyBytes = 16 << 10

func (p *pacer) startWrite(op operation, k kind) {
	w, t := p.newWrite(op.tenant), op.tenant
	t.mu.Lock()
	switch k {
	case insert:
		w.Keys = []uint32{t.next.Load()}
	case remove:
		w.Keys, w.Deletes = []uint32{t.oldest.Load()}, true
		t.oldest.Store(min(w.Keys[0]+1, t.next.Load()))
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
		t.next.Store(max(t.next.Load(), w.Keys[len(w.Keys)-1]+1))
	}
	t.order.Begin(&w.Write)
}

// compose makes the request of a write that has begun.
func (r *run) compose(t *tenant, w *write, etag string, random *rand.Rand) {
	commit := &pb.CommitRequest{
		Tenant: t.name, IdempotencyKey: pb.NilIfEmpty(r.keyPrefix(t) + strconv.FormatUint(uint64(w.Serial), 36)),
	}
	if w.Deletes {
		commit.Ops = []*pb.Op{{Key: t.keyName(w.Keys[0])}}
	} else {
		commit.Ops = puts(t, w.Keys, oracle.Stamp{Run: r.id, Serial: w.Serial}, r.Workload.ValueBytes, random)
	}
	if w.If != nil {
		commit.Ops[0].IfMatch, commit.Ops[0].IfAbsent = pb.NilIfEmpty(etag), w.If.Version == oracle.Absent
	}
	w.request = &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}

// puts makes a new document for each key, smaller than drawn only if the commit would be too large.
func puts(t *tenant, keys []uint32, stamp oracle.Stamp, sizes workload.Sizes, random *rand.Rand) []*pb.Op {
	ops := make([]*pb.Op, len(keys))
	room := limits.CommitBytes - len(keys)*oracle.SmallestDocument
	for i, key := range keys {
		doc := t.shape.Document(random, min(sizes.Draw(random), room), t.seal, key, stamp)
		room -= len(doc) - oracle.SmallestDocument
		ops[i] = &pb.Op{Key: t.keyName(key), Value: doc}
	}
	return ops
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
	op.batch = len(w.Keys) > 1
	(&sending{operation: op, write: w, timed: true}).dispatch()
	if w.repeatAtOnce {
		w.repeat(op)
	}
}

func (w *write) repeat(op operation) {
	op.region = w.repeatIn
	(&sending{operation: op, write: w}).dispatch()
}
