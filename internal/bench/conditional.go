package bench

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/results"
)

// thinkTime is from the intended send of a conditional update's read to that of its write.
const thinkTime = 10 * time.Millisecond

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
		c.write.If, c.etag = seen, etag
		c.proceed()
	}
	op.tenant.mu.Lock()
	rd.key = p.drawKey(op.tenant)
	op.tenant.mu.Unlock()
	rd.send(rd.request(new(wholeGet)), rd.answered)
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
