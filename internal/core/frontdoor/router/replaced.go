package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/directory"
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

// leaderWatch notices that a leader which owes this node answers has been replaced, and ends the wait for them.
type leaderWatch struct {
	m         machine.Machine
	deadlines *machine.Deadlines
	directory *directory.Service

	peers *peers

	delegates     map[machine.Peer]*delegate
	stoppingUntil map[machine.Peer]machine.Instant // see drain.go
	contacts      map[machine.Peer]contact         // see hearsay.go
}

// watchDelegate notes that a write is being passed to a node. It returns done, wrapped so as to note the end of that.
func (w *leaderWatch) watchDelegate(to machine.Peer, group uint32, done func(*routerpb.Answer)) func(*routerpb.Answer) {
	d := w.delegates[to]
	if d == nil {
		d = &delegate{peer: to}
		w.delegates[to] = d
	}
	if d.owed == 0 {
		d.quietSince = w.m.Now()
	}
	d.owed, d.group = d.owed+1, group
	if !d.watched {
		d.watched = true
		w.deadlines.At(w.m.Now().Add(quietAfter), func() { w.checkDelegate(d) })
	}
	return func(a *routerpb.Answer) {
		if d.owed--; a != nil {
			d.quietSince = w.m.Now()
		}
		done(a)
	}
}

func (w *leaderWatch) checkDelegate(d *delegate) {
	if d.watched = d.owed > 0; !d.watched {
		return
	}
	now, next := w.m.Now(), d.quietSince.Add(quietAfter)
	if now >= next {
		w.inquireAbout(d)
		next = now.Add(inquiryPeriod)
	}
	w.deadlines.At(next, func() { w.checkDelegate(d) })
}

// inquireAbout asks the shard's other replicas, one at a time, whether they have replaced a node.
func (w *leaderWatch) inquireAbout(d *delegate) {
	topology := w.directory.Near()
	question := &routerpb.Question{Group: d.group}
	var others []machine.Peer
	for _, i := range topology.Shards[d.group] {
		if m := topology.Members[i]; m.Peer == d.peer {
			question.Body = &routerpb.Question_Replaced{Replaced: m.Name}
		} else {
			others = append(others, m.Peer)
		}
	}
	if question.Body == nil || len(others) == 0 {
		return
	}
	d.inquiries++
	w.peers.line.Ask(others[d.inquiries%len(others)], question, w.m.Now().Add(quietAfter), func(a *routerpb.Answer) {
		if a.GetReplaced() {
			d.replacedUntil = w.m.Now().Add(replacedFor)
			w.peers.line.GiveUp(d.peer)
		}
	})
}

func (w *leaderWatch) replaced(peer machine.Peer) bool {
	d := w.delegates[peer]
	return d != nil && w.m.Now() < d.replacedUntil
}

// watchDirectoryLeader returns done, wrapped so that it is called with no answer as soon as the directory has
// another leader. An operator's dry run would otherwise wait for all of orderWait at a node that had stalled.
func (w *leaderWatch) watchDirectoryLeader(asked machine.Peer, done func(*routerpb.Answer)) func(*routerpb.Answer) {
	ended := false
	end := func(a *routerpb.Answer) {
		if !ended {
			ended = true
			done(a)
		}
	}
	var check func()
	check = func() {
		if leader, known := w.directory.Leader(); known && leader != asked {
			end(nil)
		} else if !ended {
			w.deadlines.At(w.m.Now().Add(quietAfter), check)
		}
	}
	w.deadlines.At(w.m.Now().Add(quietAfter), check)
	return end
}
