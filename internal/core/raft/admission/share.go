package admission

import "time"

// What can wait may have a small amount under way, its share, and starts more as that is applied. So it gets one share
// for each round of Raft, and a client's write, which takes one round too, never waits behind more than one.
// Nothing is compared with a usual latency, so nothing that has happened earlier can hold it back.
const (
	// The share is what the node applies in shareTime. The least is one batch of the link.
	shareTime                  = 2500 * time.Microsecond
	leastShare, mostShare Cost = 64, 512
	// While clients write, it also keeps to fastestDrain a second. Their wait follows the drain's rate, through its
	// checkpoints and its garbage. This rate drains a cut of 20 minutes at the peak in about two.
	fastestDrain = 50_000
	// remoteShares is for a node whose clients are all in the other region, as in one that has just returned. They
	// wait behind none of its work, but their own nodes read and send the backlog, and answer what is passed on.
	remoteShares = 2
	// remoteQuiet is long, since during a drain their writes count as live only once they would fill a batch.
	remoteQuiet = time.Second
	// strainedSlowing is how many times slower it goes while the store falls behind, which rounds do not show.
	strainedSlowing = 4
	// longestRest keeps a round that was stalled from being multiplied.
	longestRest = time.Second
)

// appliedIn returns how much the node applies in some time, by the last period, and at least one batch.
func (c *Control) appliedIn(d time.Duration) Cost { return max(leastShare, Cost(c.speed*d.Seconds())) }

// share goes by the speed of what can wait, where that is higher. A client's write reads the record that it replaces, perhaps from
// the disk, and an entry of a backlog reads nothing. By the node's average, a drain would get least just where its entries are cheapest.
func (c *Control) share() Cost {
	return min(max(c.appliedIn(shareTime), c.Spare.speed.appliedIn(shareTime)), mostShare)
}

// space follows the start of a piece of work, and puts off the next by the time that it is worth. Time that was lost in
// waiting for a round may be made up.
func (l *TurnQueue) space(cost Cost) {
	if c := l.control; c.clientsWrite() {
		due := max(l.notBefore, l.began.Add(-max(c.writes.roundTime.mean, shareTime)))
		l.notBefore = due.Add(min(time.Duration(cost)*time.Second/fastestDrain, longestRest))
	}
}

// speed is how fast a turn queue's own work has lately been applied. Both sums forget a little with each piece.
type speed struct{ cost, seconds float64 }

// Applied tells how long a piece of work took to apply.
func (l *TurnQueue) Applied(cost Cost, took time.Duration) {
	const kept = 0.98
	l.speed = speed{kept*l.speed.cost + float64(cost), kept*l.speed.seconds + took.Seconds()}
}

func (s speed) appliedIn(d time.Duration) Cost {
	if s.seconds < time.Microsecond.Seconds() {
		return 0
	}
	return Cost(s.cost / s.seconds * d.Seconds())
}

// window is what the turn queue may have under way. With no client in either region to yield to, that is all that
// the node can do, but never so much that a slow one would stay silent for long enough to lose its lead.
func (l *TurnQueue) window() Cost {
	switch c := l.control; {
	case l == c.Live:
		// The other region has already accepted this work, so to hold it back only adds lag. Where rounds of Raft are slow for other
		// reasons, such as a flood of refusals, the throughput says little of what the node could apply, and would stay low for that.
		return max(c.window, c.appliedIn(windowTime))
	case l == &c.writes.excess.TurnQueue:
		return max(c.window, c.writes.assuredWindow())
	case !l.yields:
		return c.window
	case c.clientsWrite():
		return c.share()
	case c.remoteClientsWrite():
		return min(remoteShares*c.share(), mostShare)
	default:
		return min(c.window, c.appliedIn(windowTime))
	}
}

// Room is how much a turn should begin, if its work can be cut to any size.
func (l *TurnQueue) Room() Cost { return max(l.window()-l.flying, leastShare) }

func (c *Control) clientsWrite() bool { return c.m.Now().Sub(c.wrote) < period }

func (c *Control) remoteClientsWrite() bool {
	return c.Live.began != 0 && c.m.Now().Sub(c.Live.began) < remoteQuiet
}

// rest holds the turn queue back after a piece of work that was larger than the share, such as a step of an undo.
// Such a piece cannot be split, so one of eight shares is followed by a pause of seven times what it took.
func (l *TurnQueue) rest(cost Cost) {
	slowing := 1.0
	if l.control.clientsWrite() {
		slowing = max(1, float64(cost)/float64(l.control.share()))
	}
	if l.control.strained {
		slowing *= strainedSlowing
	}
	now := l.control.m.Now()
	pause := time.Duration(float64(now.Sub(l.began)) * (slowing - 1))
	l.notBefore = max(l.notBefore, now.Add(min(pause, longestRest)))
}
