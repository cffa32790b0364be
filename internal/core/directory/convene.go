package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/directory/directorypb"
	"tidewell.dev/homeport/internal/core/placement"
	"tidewell.dev/homeport/internal/core/replica"
	"tidewell.dev/homeport/internal/machine"
)

// convener creates this node's copy of the directory when there is no steward to say so: in a new
// region, or when the directory's disks were lost. An empty disk cannot tell those from a directory
// that lives on elsewhere, so the convener first asks the region.
type convener struct {
	*Service
	placed    bool
	answered  map[string]bool // knows of no leader, and of no later chart
	asking    cooldown
	learning  cooldown
	reminding cooldown
}

// needed holds until a steward speaks, and again if one names this node for the directory and gives it
// no copy. A steward places nothing that it is unsure of, and may need this very copy to become sure.
func (c *convener) needed() bool {
	own, exists := c.ownCopy()
	if exists {
		return len(own.Voters) == 0 && !c.placed && !c.agent.informed()
	}
	return !c.agent.informed() || slices.Contains(c.seats(), c.name)
}

// ownCopy describes this node's copy of the directory. An empty one knows of no voters.
func (c *convener) ownCopy() (_ replica.CopyReport, exists bool) {
	for _, r := range c.host.Copies() {
		if r.ID == replica.DirectoryGroup {
			return r, true
		}
	}
	return replica.CopyReport{}, false
}

func (c *convener) place(nodes []string) {
	c.placed = true
	c.host.Place(replica.DirectoryGroup, nodes)
}

func (c *convener) tick() {
	if !c.needed() {
		clear(c.answered)
		return
	}
	now, seats := c.m.Now(), c.seats()
	remind := now.Sub(c.started) > 5*time.Second && c.reminding.due(now, 10*time.Second)
	if remind {
		c.m.Log().Warn("waiting for the region's directory", "held_by", seats)
	}
	// If there is a steward the agent will have found it in a few ticks, and the region need not be asked.
	if !slices.Contains(seats, c.name) || now.Sub(c.started) < 5*tick {
		return
	}
	if c.agent.connected() {
		clear(c.answered) // there is a leader, whatever they said before
	}
	silent, tooMany := c.silent()
	if !tooMany && c.heardAll() {
		c.m.Log().Info("no node knows of a directory: forming one", "on", seats)
		c.place(seats)
		return
	}
	if c.asking.due(now, beat(len(c.known()))/2) {
		for _, name := range silent {
			to, _ := c.Resolve(name)
			c.ask(to, false)
		}
	}
	if remind && tooMany {
		c.m.Log().Warn("the directory cannot form until more nodes are up", "silent", len(silent), "such_as", silent[0])
	}
}

// silent returns the nodes that have yet to answer. Too few to hold a directory may stay so; but a new
// region needs all its founders.
func (c *convener) silent() (names []string, tooMany bool) {
	for _, m := range c.known() {
		if !c.answered[m.Name] {
			names = append(names, m.Name)
		}
	}
	isNew := len(c.near.chart.Members) == 0
	return names, len(names) >= placement.Copies || isNew && len(names) > 0
}

// overhear asks for the chart of a node that remembers more than this one.
func (c *convener) overhear(from machine.Sender, version uint64) {
	if c.needed() && version > c.near.chart.Version && c.learning.due(c.m.Now(), tick) {
		c.ask(from.Peer, true)
	}
}

func (c *convener) tell(to machine.Sender, ask *directorypb.Ask) {
	own, _ := c.ownCopy()
	t := &directorypb.Tell{Leader: c.liveLeader(), Voters: own.Voters, Version: c.near.chart.Version}
	if ask.Chart {
		t.Chart = c.near.chart
	}
	c.send(to.Peer, &directorypb.Message{Body: &directorypb.Message_Tell{Tell: t}})
}

func (c *convener) told(from machine.Sender, t *directorypb.Tell) {
	if !c.needed() {
		return
	}
	if t.Chart.GetVersion() > c.near.chart.Version {
		c.near.publish(amended(&chart{}, t.Chart), c.random())
		c.chartsChanged()
	}
	c.overhear(from, t.Version)
	c.answered[from.Name] = t.Leader == "" && t.Version <= c.near.chart.Version
	if t.Leader != "" && !c.agent.connected() {
		c.agent.hello(c.peer(t.Leader))
	}
	// A copy that a steward's chart does not name may be a relic, which this node's vote would revive.
	credible := !c.agent.informed() || slices.Contains(c.seats(), from.Name)
	knowsBest := t.Leader == from.Address || t.Leader == "" && credible
	if knowsBest && slices.Contains(t.Voters, c.name) && slices.Contains(t.Voters, from.Name) {
		// The teller's copy is not empty, so this cannot form a group. It may need this node to find a
		// leader or, if it leads, to commit anything.
		c.place(t.Voters)
	}
}
