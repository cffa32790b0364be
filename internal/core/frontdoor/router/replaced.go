package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
)

// A node with a replica of a shard sees its leader replaced, and at once takes back what it had passed
// there (Router.Changed). A node without one would wait out each write's time at a dead leader. It
// cannot tell by itself a dead leader from a slow one, and to give up on a slow one would leave
// outcomes unknown for nothing. So when a node that owes it answers falls quiet, it asks the shard's
// other replicas, whose judgement is the one that counts.

const (
	// quietAfter is how long a node may answer nothing before the others are asked about it, every inquiryPeriod.
	quietAfter    = 200 * time.Millisecond
	inquiryPeriod = 50 * time.Millisecond
	// replacedFor is how long a replaced node is passed over. It could not take its shards back sooner.
	replacedFor = 1500 * time.Millisecond
)

// delegate is a node to which this one passes writes for shards that it has no replica of.
type delegate struct {
	peer machine.Peer
	// owed counts the writes that it has yet to answer, and group is the shard of the latest.
	owed  int
	group uint32
	// quietSince is when it last answered, or began to owe.
	quietSince    machine.Instant
	watched       bool
	inquiries     int
	replacedUntil machine.Instant
}

// watchDelegate notes that a write is being passed to a node. It returns done, wrapped so as to note the end of that.
func (r *Router) watchDelegate(to machine.Peer, group uint32, done func(*routerpb.Answer)) func(*routerpb.Answer) {
	d := r.delegates[to]
	if d == nil {
		d = &delegate{peer: to}
		r.delegates[to] = d
	}
	if d.owed == 0 {
		d.quietSince = r.m.Now()
	}
	d.owed, d.group = d.owed+1, group
	if !d.watched {
		d.watched = true
		r.deadlines.At(r.m.Now().Add(quietAfter), func() { r.checkDelegate(d) })
	}
	return func(a *routerpb.Answer) {
		if d.owed--; a != nil {
			d.quietSince = r.m.Now()
		}
		done(a)
	}
}

func (r *Router) checkDelegate(d *delegate) {
	if d.watched = d.owed > 0; !d.watched {
		return
	}
	now, next := r.m.Now(), d.quietSince.Add(quietAfter)
	if now >= next {
		r.inquireAbout(d)
		next = now.Add(inquiryPeriod)
	}
	r.deadlines.At(next, func() { r.checkDelegate(d) })
}

// inquireAbout asks the shard's other replicas, one at a time, whether they have replaced a node.
func (r *Router) inquireAbout(d *delegate) {
	atlas := r.Directory.Near()
	question := &routerpb.Question{Group: d.group}
	var others []machine.Peer
	for _, i := range atlas.Shards[d.group] {
		if m := atlas.Members[i]; m.Peer == d.peer {
			question.Body = &routerpb.Question_Replaced{Replaced: m.Name}
		} else {
			others = append(others, m.Peer)
		}
	}
	if question.Body == nil || len(others) == 0 {
		return
	}
	d.inquiries++
	r.line.Ask(others[d.inquiries%len(others)], question, r.m.Now().Add(quietAfter), func(a *routerpb.Answer) {
		if a.GetReplaced() {
			d.replacedUntil = r.m.Now().Add(replacedFor)
			r.line.GiveUp(d.peer)
		}
	})
}

// hasReplaced reports whether this node's replica has lost touch with a node, and knows another leader.
func (r *Router) hasReplaced(group uint32, node string) bool {
	return int(group) < len(r.leaders) && r.leaders[group] != "" && r.leaders[group] != node && !r.host.Up(node)
}

func (r *Router) replaced(peer machine.Peer) bool {
	d := r.delegates[peer]
	return d != nil && r.m.Now() < d.replacedUntil
}
