package client

import (
	"slices"
	"sync/atomic"
	"time"
)

// A replica whose machine stands still for a tenth of a second is not yet silent (health.go), and its reads would wait
// all that time beside two replicas that could answer them. So a node that owes a plain get, and has sent nothing for
// much longer than those usually take, is overdue. Its reads move to another replica, once each, and it gets no more
// until it is heard again. See journal/decisions/reads-leave-an-overdue-replica.md.
//
// It will still make the reads that it was sent. A node that is merely busy goes on sending, and its usual wait grows,
// so an overload moves few. A budget bounds them all the same.

// A node is overdue after leastPatience, and usualWaits times its usual wait more.
const (
	leastPatience = 8 * time.Millisecond
	usualWaits    = 2
)

// patience is how long a node may leave its plain gets unanswered. The node's lock guards all but overdue.
type patience struct {
	overdue atomic.Bool
	gets    int // that have been sent and not answered
	// usual is a moving average of their waits, or zero before the first. Unlike a speed it does not fade, since the
	// next get of a quiet client is as far from the node as the last.
	usual time.Duration
	ends  time.Duration // by clock, or zero if no get is awaited
	timer *time.Timer
}

func (p *patience) length() time.Duration { return leastPatience + usualWaits*p.usual }

// observe takes the wait of a get. One pause counts for little, however long it was.
func (p *patience) observe(wait time.Duration) {
	if p.usual == 0 {
		p.usual = max(wait, 1)
	} else {
		p.usual += (min(wait, p.length()) - p.usual) / 8
	}
}

// renew begins the wait afresh, if any get is awaited.
func (p *patience) renew(now time.Duration) {
	if p.gets == 0 || p.usual == 0 {
		p.ends = 0
		p.timer.Stop()
		return
	}
	p.ends = now + p.length()
	p.timer.Reset(p.length())
}

// noteSent follows the departure of a batch.
func (p *patience) noteSent(calls []*call, now time.Duration) {
	for _, k := range calls {
		if k.traits.prompt {
			p.gets++
		}
	}
	if p.ends == 0 && p.gets > 0 {
		p.renew(now)
	}
}

// noteHeard follows each message of the node. It takes the gets that this answers, and the wait of the earliest.
func (p *patience) noteHeard(gets int, wait, now time.Duration) {
	p.gets -= gets
	if p.overdue.Load() { // Its gets may have moved, and it would then never be found to have become slower.
		p.overdue.Store(false)
		p.observe(p.length())
	} else if gets > 0 {
		p.observe(wait)
	}
	p.renew(now)
}

// runsOut reports whether the node has just become overdue.
func (p *patience) runsOut(now time.Duration) bool {
	switch {
	case p.ends == 0 || now < p.ends:
		return false
	case p.gets == 0 || now > p.ends+leastPatience: // If this process has stood still, the answer may be in its socket.
		p.renew(now)
		return false
	}
	p.overdue.Store(true)
	return true
}

// takesReads reports whether new reads of a shard may go to the node.
func (n *node) takesReads(shard uint32) bool { return !n.patience.overdue.Load() && n.serves(shard) }

// moveReadsIfOverdue runs when the node's timer rings.
func (n *node) moveReadsIfOverdue(now time.Duration) {
	n.mu.Lock()
	overdue := n.patience.runsOut(now)
	n.mu.Unlock()
	if !overdue {
		return
	}
	n.probe() // It may be left owing nothing, and would then never be found silent.
	unsent, sent := n.withdraw(func(k *call, sent bool) bool { return k.mayMove(sent, now) })
	for _, k := range slices.Concat(sent, unsent) {
		k.dispatch()
	}
}

// mayMove reports whether the call is a read at its first attempt, and another replica would take it. One that has been
// sent spends the budget.
func (k *call) mayMove(sent bool, now time.Duration) bool {
	if !k.traits.ofRecords || now >= k.expiry.Sub(programStart) {
		return false
	}
	replicas, shard := k.region.routes.Load().replicas(k.tenant)
	if !slices.ContainsFunc(replicas, func(n *node) bool { return n != k.node && n.takesReads(shard) }) {
		return false
	}
	if !sent {
		return k.attempts == 0
	}
	awaitsToken := k.hasToken && now-k.left > tick // It would only begin its wait again.
	return k.attempts == 1 && !k.once && !awaitsToken && k.cluster.moves.spend()
}
