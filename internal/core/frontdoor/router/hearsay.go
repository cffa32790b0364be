package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/machine"
)

// A member is marked as down if the directory's leader does not hear it, which may be the fault of that leader's own
// network. So once a job has found no other replica to serve it, this node asks those members itself.

// contact is what this node has itself heard of a member that is marked as down.
type contact struct{ askAt, heardUntil machine.Instant }

// reaches reports whether a job may be passed to one of its shard's replicas.
func (w *leaderWatch) reaches(m directory.Member, j *job, replicas int) bool {
	if !m.Down {
		return true
	}
	c, now := w.contacts[m.Peer], w.m.Now()
	if j.hops >= replicas && now >= c.askAt {
		c.askAt = now.Add(quietAfter)
		w.contacts[m.Peer] = c
		anyQuestion := &routerpb.Question{Group: j.Group, Body: &routerpb.Question_Replaced{Replaced: m.Name}}
		w.peers.line.Ask(m.Peer, anyQuestion, now.Add(replacedFor), func(a *routerpb.Answer) {
			if a != nil {
				w.contacts[m.Peer] = contact{askAt: now.Add(quietAfter), heardUntil: now.Add(replacedFor)}
			}
		})
	}
	return now < c.heardUntil
}
