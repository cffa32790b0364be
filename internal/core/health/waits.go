package health

import (
	"slices"
	"time"
)

// Cause is the wait by which a node was found Sick. The numbers are on the wire.
type Cause uint8

// The causes. One that comes earlier also lengthens the later ones, so the first that is found is the one to name.
const (
	// Loop is how late the loop's ticks are.
	Loop Cause = iota
	// Network is the round trip to the nearest peer. One bad path has two ends, but a bad node has only bad paths.
	Network
	// Disk is the time that a sync of the log takes.
	Disk
	// Lag is the time from when a replica hears of a commit until it has applied it.
	Lag
	// Undialable is no wait: the node can call others, but nobody can call it.
	Undialable

	waitKinds = int(Undialable)
)

// String says what is wrong with a node, to follow its name.
func (c Cause) String() string {
	switch c {
	case Loop:
		return "gets far less time to run than the other nodes of its cell; check its processor and memory"
	case Network:
		return "gets its messages through far later than the other nodes of its cell; " +
			"check its network, with large packets too"
	case Disk:
		return "syncs far more slowly than the other nodes of its cell; check its disk"
	case Lag:
		return "applies or passes on writes far later than the other nodes of its cell; " +
			"check its disk, memory and network"
	case Undialable:
		return "cannot be dialled at its peer address; check its `peer` setting and the firewall"
	}
	return "is of no use"
}

// Wait is the shortest and the longest of some waits. It is zero if there were none.
type Wait struct{ Shortest, Longest time.Duration }

// Waits has a Wait for each Cause that is one.
type Waits [waitKinds]Wait

// Path is the latest round trips to one peer. The zero value has none.
type Path struct{ trips [4]time.Duration }

// Add notes a round trip.
func (p *Path) Add(trip time.Duration) {
	copy(p.trips[1:], p.trips[:])
	p.trips[0] = max(trip, leastWait)
}

// Prompt reports whether all the latest round trips were too quick to have lost a packet, or met a long queue.
func (p *Path) Prompt() bool { return p.trips[0] != 0 && slices.Max(p.trips[:]) < overdueAfter }

const (
	// leastWait tells a wait that took no time from none at all, also on the wire.
	leastWait = time.Microsecond
	// keptPeriods is how many a report covers.
	keptPeriods = 8
)

// recentWaits has a node's waits, by period.
type recentWaits struct {
	present Waits
	past    [keptPeriods]Waits // the latest first
	usual   Waits              // see Report
}

func (h *recentWaits) add(c Cause, d time.Duration) {
	d = max(d, leastWait)
	w := &h.present[c]
	if w.Shortest == 0 || d < w.Shortest {
		w.Shortest = d
	}
	w.Longest = max(w.Longest, d)
}

func (h *recentWaits) sample(late time.Duration, s Sample) {
	h.add(Loop, late)
	if s.Syncing >= period { // It may never end.
		h.add(Disk, s.Syncing)
	}
	if s.HasLag {
		h.add(Lag, s.Lag)
	}
	var latest, longest []time.Duration
	for _, p := range s.Paths {
		if p.trips[0] != 0 {
			latest = append(latest, p.trips[0])
			longest = append(longest, slices.Max(p.trips[:]))
		}
	}
	if len(latest) > 0 {
		h.add(Network, slices.Min(latest))
		h.add(Network, slices.Min(longest))
	}
}

// endPeriod returns the period's waits, and begins the next.
func (h *recentWaits) endPeriod() Waits {
	copy(h.past[1:], h.past[:])
	h.past[0] = h.present
	h.present = Waits{}
	for c := range h.usual {
		h.usual[c] = Wait{
			Shortest: h.usualOf(func(w *Waits) time.Duration { return w[c].Shortest }),
			Longest:  h.usualOf(func(w *Waits) time.Duration { return w[c].Longest }),
		}
	}
	return h.past[0]
}

// usualOf returns the second highest of a figure's kept values, or the latest if that is higher. So a peer's one bad
// moment hides no fault for long, and what has just struck the whole cell is blamed on nobody.
func (h *recentWaits) usualOf(figure func(*Waits) time.Duration) time.Duration {
	var values [keptPeriods]time.Duration
	for i := range h.past {
		values[i] = figure(&h.past[i])
	}
	latest := values[0]
	slices.Sort(values[:])
	return max(latest, values[keptPeriods-2])
}

// A node is worse than its peers if a wait is this many times that of each, and is long enough for a caller to feel.
const (
	worseFactor = 4
	feltAlways  = 10 * time.Millisecond // as the shortest of a period
	feltAtTimes = 40 * time.Millisecond // as the longest
)

// finding is how one period's wait compares with the peers'.
type finding uint8

const (
	unknown finding = iota // the node had no such wait, or no peer did
	alike
	worse
)

type findings [waitKinds]finding

var noFindings findings

func (f findings) anyWorse() bool { return slices.Contains(f[:], worse) }

func slowestOf(peers []Peer, c Cause) (slowest Wait) {
	for _, p := range peers {
		slowest.Shortest = max(slowest.Shortest, p.Waits[c].Shortest)
		slowest.Longest = max(slowest.Longest, p.Waits[c].Longest)
	}
	return slowest
}

// compare sets one period's waits beside the peers'.
func compare(own Waits, peers []Peer, busy bool) (found findings) {
	for c, ours := range own {
		theirs := slowestOf(peers, Cause(c))
		if ours == (Wait{}) || theirs == (Wait{}) || busy && Cause(c) == Lag {
			continue
		}
		if Cause(c) == Lag {
			// Lag is a backlog. In a cell that is near any of its limits, chance decides which node has one.
			for other := range Cause(waitKinds) {
				theirs.Longest = max(theirs.Longest, slowestOf(peers, other).Longest)
			}
			theirs.Shortest = theirs.Longest
		}
		if busy { // Only what is left after the worst that its own queues could have added.
			ours = Wait{Shortest: ours.Shortest - own[Loop].Longest}
		}
		always := ours.Shortest >= max(feltAlways, worseFactor*theirs.Shortest, theirs.Longest)
		atTimes := ours.Longest >= max(feltAtTimes, worseFactor*theirs.Longest)
		found[c] = alike
		if always || atTimes {
			found[c] = worse
		}
	}
	return found
}
