package directory

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// contact is the controller's end of a node's session.
type contact struct {
	name string
	peer machine.Peer
	// heard is when the node last reported, or else when the controller first looked for it.
	heard    machine.Instant
	deadline machine.Instant // for its next report
	down     bool
	hailing  cooldown

	bootID   uint64
	ticket   uint64
	open     bool // a barrier has passed since the ticket arrived
	follows  bool // it has reported under the ticket
	sequence uint64
	editions *directorypb.Editions // that it has, unless a message was lost

	// instant is the node's clock in its latest message. By credentialLeaseEnd, on the controller's, its credential
	// lease has run out.
	instant, credentialLeaseEnd machine.Instant

	holdings *directorypb.Holdings // nil until it reports
	report   *directorypb.Report
	work     *directorypb.Work
	workAt   machine.Instant

	duplicate duplicate // another node that calls under its name
	door      door
	stuck     stuck
}

func (st *controller) contact(name, address string) *contact {
	c := st.contacts[name]
	if c == nil {
		now := st.m.Now()
		c = &contact{name: name, peer: st.peer(address), heard: now, deadline: now.Add(silence(len(st.roll())))}
		c.credentialLeaseEnd = st.began.Add(withDrift(credentialLeaseLength(len(st.roll())))) // an earlier controller may have granted it
		// Until it has had time to answer, a member is what the last controller said it was.
		c.down = findMember(st.near.clusterMap, name).GetDown()
		st.contacts[name] = c
	}
	return c
}

func (st *controller) eachContact(f func(*contact)) {
	for _, name := range slices.Sorted(maps.Keys(st.contacts)) {
		f(st.contacts[name])
	}
}

// up reports whether a node is thought to be running.
func (st *controller) up(name string) bool {
	if c := st.contacts[name]; c != nil {
		return !c.down
	}
	return !findMember(st.near.clusterMap, name).GetDown()
}

// reporting returns a node's contact if it is up and this controller knows what it holds.
func (st *controller) reporting(name string) *contact {
	if c := st.contacts[name]; c != nil && !c.down && c.holdings != nil {
		return c
	}
	return nil
}

// callRoll hails the members that are late, which is also how they learn of a new controller.
func (st *controller) callRoll(now machine.Instant) {
	roll := st.roll()
	period := beat(len(roll))
	// A controller that was itself stalled has their reports waiting, and must not blame the nodes.
	if stall := now.Sub(st.called) - tick; stall > tick {
		st.eachContact(func(c *contact) { c.heard, c.deadline = min(c.heard.Add(stall), now), c.deadline.Add(stall) })
	}
	st.called = now
	for _, m := range roll {
		c := st.contact(m.Name, m.Peer)
		if late := c.holdings == nil || now.Sub(c.heard) > period*3/2; late && c.hailing.due(now, period) {
			st.hail(m, c)
		}
		if !c.down && now > c.deadline {
			st.m.Log().Warn("a node is down", "member", m.Name)
			c.down = true
			st.noticed()
		}
	}
	if st.hailing.due(now, beat(len(st.founders.Members))) {
		st.hailRemovedFounders(roll)
	}
	if len(st.contacts) > len(roll) {
		maps.DeleteFunc(st.contacts, func(name string, c *contact) bool {
			gone := now > c.deadline && findMember(&clusterMap{Members: roll}, name) == nil
			if gone {
				st.grantor.forgotten = max(st.grantor.forgotten, c.credentialLeaseEnd)
			}
			return gone
		})
	}
}

// hail calls a member where it was last heard, and where the cluster map has it. One that is down is also called where
// this node's settings put it: it may have moved there, with settings of its own that name only machines that are gone.
func (st *controller) hail(m *member, c *contact) {
	addresses := []string{c.peer.Address, m.Peer}
	if c.down {
		addresses = append(addresses, findMember(st.founders, m.Name).GetPeer())
	}
	for i, address := range addresses {
		if !slices.Contains(addresses[:i], address) {
			st.hint(st.peer(address))
		}
	}
}

// hailRemovedFounders keeps calling the first founders after they have left. Started again on empty
// disks, they would otherwise take the region for a new one and found it a second time.
func (st *controller) hailRemovedFounders(roll []*member) {
	for _, name := range st.firstSeats {
		address := findMember(st.founders, name).Peer
		if st.contacts[name] == nil && !slices.ContainsFunc(roll, func(m *member) bool { return m.Peer == address }) {
			st.hint(st.peer(address))
		}
	}
}

func (st *controller) hello(from machine.Sender, h *directorypb.Hello) {
	if st.contacts[from.Name] == nil && len(st.contacts) >= 2*limits.Nodes {
		return
	}
	c := st.contact(from.Name, from.Address)
	anotherReports := st.reporting(c.name) != nil && (c.peer != from.Peer || h.Disk < c.holdings.Disk)
	if anotherReports || st.runsElsewhere(from) {
		st.refuseDuplicate(c, from)
		return
	}
	if unrelated(h, st.clusterMap()) && findMember(st.clusterMap(), from.Name) != nil {
		st.census.predated = true
	}
	if st.outrun(from, h) {
		return
	}
	st.noteProcess(c, from.BootID)
	c.peer, c.editions = from.Peer, &directorypb.Editions{Near: h.Editions.GetNear(), Remote: h.Editions.GetRemote()}
	c.instant = machine.Instant(h.Instant)
	if c.ticket != h.Ticket {
		c.ticket, c.open = h.Ticket, false
		c.follows = false
	}
	if c.open {
		st.update(c)
	} else if !slices.Contains(st.greeted, c) {
		st.greeted = append(st.greeted, c)
		st.admit()
	}
}

// admit opens the sessions of all who have said hello, behind one barrier.
func (st *controller) admit() {
	if st.barring || len(st.greeted) == 0 {
		return
	}
	greeted, tickets := st.greeted, make([]uint64, len(st.greeted))
	for i, c := range greeted {
		tickets[i] = c.ticket
	}
	st.greeted, st.barring = nil, true
	st.Barrier(func(err error) {
		st.barring = false
		if err != nil || !st.current() {
			return
		}
		// What these nodes are sent must hold all that was committed before the barrier.
		st.publish()
		for i, c := range greeted {
			if c.ticket == tickets[i] && !c.open {
				c.open = true
				if c.holdings != nil {
					c.holdings.Revision = 0 // It may have restarted, and count from the start.
				}
				st.update(c)
			}
		}
		st.admit()
	})
}

func (st *controller) update(c *contact) {
	c.sequence++
	u := &directorypb.Update{
		Ticket: c.ticket, Sequence: c.sequence, Revision: c.holdings.GetRevision(), Editions: &directorypb.Editions{},
		InForce: st.foundings().InForce, MissedKnocks: st.missedKnocks(c),
	}
	if own := st.clusterMap(); !c.follows {
		u.Introduction = &directorypb.Introduction{History: st.Restart().Nonce, Version: own.Version, Ancestry: own.Ancestry}
	}
	if st.published {
		u.Near, u.Editions.Near = st.deltasSince(&st.near, c.editions.Near), st.near.edition
		c.editions.Near, u.CredentialLeaseUntil = st.near.edition, st.grant(c)
	}
	u.Remote, u.Editions.Remote = st.deltasSince(&st.remote, c.editions.Remote), st.remote.edition
	c.editions.Remote = st.remote.edition
	st.send(c.peer, &directorypb.Message{Body: &directorypb.Message_Update{Update: u}})
}

// report takes a node's report, unless it is of no session.
func (st *controller) report(from machine.Sender, r *directorypb.Report) bool {
	c := st.contacts[from.Name]
	if c == nil || c.ticket != r.Ticket || !c.open {
		return c != nil && slices.Contains(st.greeted, c)
	}
	now := st.m.Now()
	c.heard, c.deadline, c.report = now, now.Add(silence(len(st.roll()))), r
	c.instant = machine.Instant(r.Instant)
	c.follows = true
	st.finishSpreading()
	if c.down {
		st.m.Log().Info("a node is up", "member", c.name)
		c.down = false
		st.noticed()
	}
	if r.Holdings.GetRevision() > c.holdings.GetRevision() {
		for _, name := range without(r.Holdings.Missed, c.holdings.GetMissed()) {
			st.suspect(name, now)
		}
		c.holdings = r.Holdings
		st.noticed()
	}
	if r.Work != nil {
		c.work, c.workAt = r.Work, now
	}
	if r.Editions != nil {
		c.editions = r.Editions
	}
	st.update(c)
	return true
}

// suspect gives a node that a neighbour has missed a short time to show that it is up.
func (st *controller) suspect(name string, now machine.Instant) {
	if c, soon := st.contacts[name], now.Add(suspicionWait); c != nil && c.deadline > soon.Add(suspicionWait) {
		c.deadline = soon
		st.hint(c.peer)
	}
}
