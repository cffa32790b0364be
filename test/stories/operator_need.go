package stories

import (
	"slices"

	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// upsets is what a story has done that may call for an operator, by the table in docs/operations/recovery.md.
type upsets struct {
	// restarted has the names of the nodes that have started again, and unproved those that did so without the proof of
	// their disks.
	restarted, unproved []string
	// known has every node that has started.
	known []*Node
	// firstWitness is the process that the cluster was founded with.
	firstWitness *sim.Machine
}

// past is what a node's earlier processes have left.
type past struct {
	// left is the disk as the last one left it.
	left *memfs.FS
	// ruled says that one of them knew its region to be the survivor.
	ruled bool
}

func (n *Node) noteRule() {
	if !n.Machine.Dead() && n.Core.Vitals().Standing.Deposed == n.Peer.Site.Region().Other() {
		n.ruled = true
	}
}

func (c *Cluster) hasRuled(region pb.Region) bool {
	return slices.ContainsFunc(c.known, func(n *Node) bool {
		n.noteRule()
		return n.ruled && n.Peer.Site.Region() == region
	})
}

func (c *Cluster) noteStart(n *Node, disk *memfs.FS) {
	if !slices.Contains(c.known, n) {
		c.known = append(c.known, n)
	}
	if c.Config.NameIsNew {
		c.firstWitness = c.Witness
		return
	}
	c.restarted = append(c.restarted, n.Name)
	if disk != n.left || [8]byte(n.Watermark[:]) == [8]byte{} {
		c.unproved = append(c.unproved, n.Name)
	}
}

// mayHaveForgotten reports whether a region has had more than a fault of one machine, or restarts of processes.
func (c *Cluster) mayHaveForgotten(region pb.Region) bool {
	upset, unproved := 0, false
	for _, n := range c.Nodes[region] {
		if slices.Contains(c.restarted, n.Name) || n.Machine != nil && n.Machine.Dead() {
			upset++
		}
		unproved = unproved || slices.Contains(c.unproved, n.Name)
	}
	return upset > 1 && unproved
}

// mayNeedWord reports whether a region may have forgotten, and the other and the witness cannot make up for that.
func (c *Cluster) mayNeedWord() bool {
	witnessed := c.Witness != nil && c.Witness == c.firstWitness && !c.Witness.Dead()
	needs := func(region pb.Region) bool {
		return c.mayHaveForgotten(region) && (!witnessed || c.hasRuled(region) || c.mayHaveForgotten(region.Other()))
	}
	return needs(East) || needs(West)
}
