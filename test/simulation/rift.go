package simulation

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

// rift is some nodes that run twice, and which of the two the other processes reach.
type rift struct {
	// Each copy has the name of the original at the same index.
	originals, copies []*process
	// views has those of the processes that do not simply talk to the copies.
	views map[*process]view
}

// view is how a process stands to the two sides of a rift.
type view struct {
	hearsOriginals, reachesOriginals bool
	missesCopies                     bool
}

var views = []view{
	{},
	{hearsOriginals: true}, // their name has moved, so the answers go to the copies
	{hearsOriginals: true, reachesOriginals: true},
	{hearsOriginals: true, reachesOriginals: true, missesCopies: true},
}

// redialEvery is how long a process keeps to one of several machines that it reaches at one address.
const redialEvery = 700 * time.Millisecond

func (rf *rift) passes(from, to *process) bool {
	fromOriginal, toOriginal := slices.Contains(rf.originals, from), slices.Contains(rf.originals, to)
	fromCopy, toCopy := slices.Contains(rf.copies, from), slices.Contains(rf.copies, to)
	switch {
	case fromOriginal && toOriginal, fromCopy && toCopy:
		return true
	case fromOriginal:
		return rf.views[to].hearsOriginals
	case toOriginal:
		return rf.views[from].reachesOriginals
	case fromCopy:
		return !rf.views[to].missesCopies
	case toCopy:
		return !rf.views[from].missesCopies
	}
	return true
}

func (c *cluster) passes(from, to *process) bool {
	return !slices.ContainsFunc(c.rifts, func(rf *rift) bool { return !rf.passes(from, to) })
}

// route returns the one machine that a message reaches, if any.
func (r *run) route(sender *sim.Machine, to machine.Peer) (targets []*sim.Machine) {
	from := slices.IndexFunc(r.processes, func(p *process) bool { return p.machine == sender })
	if from < 0 || to == sender.Self().Peer {
		return []*sim.Machine{sender}
	}
	for _, p := range r.processes {
		if p.peer == to && p.machine != nil && r.passes(r.processes[from], p) {
			targets = append(targets, p.machine)
		}
	}
	if len(targets) < 2 {
		return targets
	}
	chosen := (int(r.world.Now()/redialEvery) + from) % len(targets)
	return targets[chosen : chosen+1]
}
