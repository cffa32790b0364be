package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
)

// usualFounding is how long a node looks for its directory before it tells the operator.
const usualFounding = 5 * time.Second

// bootstrapper creates this node's replica of the directory when there is no controller to say so: in a new
// region, or when the directory's disks were lost. An empty disk cannot tell those from a directory
// that lives on elsewhere, so the bootstrapper first asks the region.
type bootstrapper struct {
	*Service
	placedAt  machine.Instant
	answers   map[string]*directorypb.Tell
	asking    cooldown
	learning  cooldown
	reminding cooldown
	// These are as of the last round of questions, on a node that has no seat (unseated.go).
	missedBySeats []string
	neededSeats   []string
}

// needed holds until a controller speaks, and again if one names this node for the directory and gives it
// no replica. A controller places nothing that it is unsure of, and may need this very replica to become sure.
// It also holds once no controller has spoken for a long time.
func (c *bootstrapper) needed() bool {
	own, exists := c.ownReplica()
	if exists {
		return len(own.Voters) == 0 && c.isForsaken()
	}
	return !c.agent.informed() || slices.Contains(c.seats(), c.name) || c.isForsaken()
}

// isForsaken reports whether nobody has lately placed this node's replica. A directory can vanish under running nodes:
//
//  1. Two directories of one region meet. The replicas of one are erased, to be filled from the other.
//  2. The other's machines are powered off before that.
//  3. Each empty replica keeps the placement that it was last given, if any, and only those that agree found a group.
func (c *bootstrapper) isForsaken() bool {
	placed := max(c.placedAt, c.agent.updated)
	return placed == 0 || c.m.Now().Sub(placed) >= c.patience()
}

// ownReplica describes this node's replica of the directory. An empty one knows of no voters.
func (c *bootstrapper) ownReplica() (_ replica.ReplicaReport, exists bool) {
	return c.host.Replica(replica.DirectoryGroup)
}

// place holds only until a controller next speaks, when the agent puts the cluster map's placement in its stead.
func (c *bootstrapper) place(nodes []string) {
	c.placedAt, c.agent.obeyed = c.m.Now(), 0
	c.host.Place(replica.DirectoryGroup, nodes)
}

func (c *bootstrapper) tick() {
	if !c.needed() {
		clear(c.answers)
		return
	}
	now, seats := c.m.Now(), c.seats()
	remind := now.Sub(c.started) > usualFounding && c.reminding.due(now, 10*time.Second)
	if remind {
		c.m.Log().Warn("waiting for the region's directory", "held_by", seats)
	}
	if !slices.Contains(seats, c.name) {
		c.tickUnseated(now)
		return
	}
	// If there is a controller the agent will have found it in a few ticks, and the region need not be asked.
	if now.Sub(c.started) < 5*tick && !c.foundsAlone() {
		return
	}
	if c.agent.connected() {
		clear(c.answers) // there is a leader, whatever they said before
	}
	silent, tooMany := c.silent()
	if !tooMany && c.heardAll() {
		c.m.Log().Info("no node knows of a directory: forming one", "on", seats)
		c.place(seats)
		return
	}
	if c.asking.due(now, beat(len(c.known()))/2) {
		if voters := c.invitation(); voters != nil {
			c.place(voters)
			return
		}
		for _, name := range silent {
			delete(c.answers, name)
			to, _ := c.Resolve(name)
			c.ask(to, false)
		}
	}
	if remind && tooMany {
		c.m.Log().Warn("the directory cannot form until more nodes are up", "silent", len(silent), "such_as", silent[0])
	}
}

// knowsMore reports whether a node knows of a leader, or of a later cluster map than this one does.
func (c *bootstrapper) knowsMore(t *directorypb.Tell) bool {
	return t.Leader != "" || t.Version > c.near.clusterMap.Version
}

// invites reports whether a node's replica counts both it and this node as voters. That replica is not
// empty, so to join it cannot form a group.
func (c *bootstrapper) invites(name string, t *directorypb.Tell) bool {
	return slices.Contains(t.Voters, c.name) && slices.Contains(t.Voters, name)
}

// invitation returns the voters of a replica that needs this node to find a leader, or nil. The replica may be
// left over from a directory that has moved on, which this node's vote would revive. So all that answer are
// heard first, and it must be one that their latest cluster map names, or have that cluster map itself.
func (c *bootstrapper) invitation() (voters []string) {
	if !c.heardAll() {
		return nil
	}
	for _, m := range c.known() {
		switch t := c.answers[m.Name]; {
		case t == nil:
		case c.knowsMore(t):
			return nil
		case !c.invites(m.Name, t):
		case slices.Contains(c.seats(), m.Name), !c.agent.informed() && t.Version == c.near.clusterMap.Version:
			voters = t.Voters
		}
	}
	return voters
}

// silent returns the nodes that have yet to say that they know no more than this one. Too few to
// hold a directory may stay so, unless they are most of its seats; but a new region needs all its founders.
func (c *bootstrapper) silent() (names []string, tooMany bool) {
	for _, m := range c.known() {
		if t := c.answers[m.Name]; t == nil || c.knowsMore(t) {
			names = append(names, m.Name)
		}
	}
	if isNew := len(c.near.clusterMap.Members) == 0; isNew {
		return names, len(names) > 0
	}
	seats := c.seats()
	return names, len(names) >= placement.Replicas || 2*len(without(seats, names)) <= len(seats)
}

// AwaitedFounders names those that may be keeping a region on empty disks from forming. Only the first seats ask who
// is up, so any other node goes by what they say. Call it on the loop.
func (s *Service) AwaitedFounders() []string {
	_, led := s.Leader()
	if led || len(s.near.clusterMap.Members) > 0 || s.IsDuplicate() || s.m.Now().Sub(s.started) <= usualFounding {
		return nil
	}
	if !s.bootstrapper.needed() {
		return nil
	}
	silent := s.bootstrapper.missedBySeats
	if slices.Contains(s.seats(), s.name) {
		silent, _ = s.bootstrapper.silent()
	}
	return without(silent, []string{s.name})
}

// overhear asks for the cluster map of a node that remembers more than this one.
func (c *bootstrapper) overhear(from machine.Sender, version uint64) {
	if c.needed() && version > c.near.clusterMap.Version && c.learning.due(c.m.Now(), tick) {
		c.ask(from.Peer, true)
	}
}

func (c *bootstrapper) tell(to machine.Sender, ask *directorypb.Ask) {
	own, _ := c.ownReplica()
	t := &directorypb.Tell{Leader: c.liveLeader(), Voters: own.Voters, Version: c.near.clusterMap.Version}
	t.AwaitedFounders = c.AwaitedFounders()
	if ask.ClusterMap {
		t.ClusterMap = c.sendable(c.near.clusterMap)
	}
	c.send(to.Peer, &directorypb.Message{Body: &directorypb.Message_Tell{Tell: t}})
}

// adopt is given another node's map. A node judges directories by its own, so it takes that only if the other cannot form without it.
func (c *bootstrapper) adopt(told *clusterMap) {
	seated := slices.Contains(findGroup(told, uint32(replica.DirectoryGroup)).GetNodes(), c.name)
	if own := c.near.clusterMap; c.needed() && told.GetVersion() > own.Version && (seated || continues(told, own)) {
		c.near.publish(amended(&clusterMap{}, told), c.random())
		c.clusterMapsChanged()
	}
}

func (c *bootstrapper) told(from machine.Sender, t *directorypb.Tell) {
	if !c.needed() {
		return
	}
	c.overhear(from, t.Version)
	c.answers[from.Name] = t
	if t.Leader != "" && !c.agent.connected() {
		c.agent.hello(c.peer(t.Leader))
	}
	if t.Leader == from.Address && c.invites(from.Name, t) {
		c.place(t.Voters) // the leader may need this node to commit anything
	}
}
