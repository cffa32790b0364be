package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/health"
)

// diskStoppedAfter is how long one sync may take, before an operator is asked to give up on the disk.
const diskStoppedAfter = 10 * time.Second

// HungVoter is a node that runs on a disk which has stopped, and without which a shard can commit nothing.
type HungVoter struct {
	Node  string
	Group GroupID
}

// HungVoters lists those of this node's shards. A node that hears no other of a shard cannot tell if that goes on.
func (h *Host) HungVoters() (hung []HungVoter) {
	var stopped []string
	if h.since(h.syncer.busySince) >= diskStoppedAfter {
		stopped = append(stopped, h.name)
	}
	for _, p := range h.peerList {
		if p.JustHeard() && p.report.Waits[health.Disk].Longest >= diskStoppedAfter {
			stopped = append(stopped, p.Name)
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	for _, g := range h.sorted {
		voters := g.membership().GetVoters()
		working := slices.DeleteFunc(slices.Clone(voters), func(node string) bool {
			return !h.Up(node) || slices.Contains(stopped, node)
		})
		if g.id == DirectoryGroup || 2*len(working) > len(voters) || len(voters) > 1 && g.Alone() {
			continue
		}
		for _, node := range stopped {
			if slices.Contains(voters, node) {
				hung = append(hung, HungVoter{node, g.id})
			}
		}
	}
	return hung
}
