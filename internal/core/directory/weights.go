package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// weighings is how many load windows in a row must agree before a shard's weight changes.
	// Moving copies is itself a load, so it is not done for a burst.
	weighings = 5
	// busyRequests is the least that an average node must serve in a window for the window to count.
	// A quiet night says nothing about the day, and changes no weight.
	busyRequests = 100 * 60
)

// scale remembers the weights that the last load windows suggested.
type scale struct {
	reading cooldown
	windows [][]uint32 // each by shard
}

// weigh turns the nodes' latest loads into a weight for each shard. Half of a weight stands for the
// shard's data, taken to be the same for all, and half for its share of the requests.
func (st *steward) weigh(now machine.Instant) {
	if !st.scale.reading.due(now, loadWindow) {
		return
	}
	requests, total := make([]uint64, st.config.Shards), uint64(0)
	st.eachContact(func(c *contact) {
		for _, l := range c.loads {
			if !c.down && int(l.Group) < len(requests) {
				requests[l.Group] += l.Requests
				total += l.Requests
			}
		}
	})
	if total < busyRequests*uint64(len(st.roll())) {
		st.scale.windows = nil
		return
	}
	weights := make([]uint32, len(requests))
	for i, n := range requests {
		weights[i] = max(1, uint32((total+n*uint64(len(requests)))/(2*total)))
	}
	st.scale.windows = append(st.scale.windows[max(0, len(st.scale.windows)+1-weighings):], weights)
}

// reweigh changes the weight of each shard that has been well above it, or well below, throughout.
func (st *steward) reweigh() *chart {
	if len(st.scale.windows) < weighings {
		return nil
	}
	change := &chart{}
	for i, g := range st.chart().Groups[:st.config.Shards] {
		var seen [weighings]uint32
		for w, weights := range st.scale.windows {
			seen[w] = weights[i]
		}
		reweighed := &group{Id: g.Id, Nodes: g.Nodes, Unsure: g.Unsure}
		switch least, most := slices.Min(seen[:]), slices.Max(seen[:]); {
		case 2*least >= 3*g.Weight:
			reweighed.Weight = least
		case 3*most <= 2*g.Weight:
			reweighed.Weight = most
		default:
			continue
		}
		change.Groups = append(change.Groups, reweighed)
	}
	return change
}
