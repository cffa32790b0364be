package admission

import "time"

// While clients write, what can wait is bounded by the processor time that they leave on the fullest node of the cell.
// That is mostly a follower, since followers serve the reads. It has two bounds, and each is a little that is assured
// and more for each core that is to spare:
//
//   - Its pieces are spaced evenly, at a pace.
//   - It may have a share under way. A client's write never waits behind more than that.
//
// Its own work makes less spare, so it settles where it takes about as much as it leaves idle. Nothing is compared with
// a usual latency, so nothing that has happened earlier can hold it back.
const (
	// It may spend partOfSpare of the cores that are to spare on applying. With the log, the link and checkpoints it
	// then takes about all of them, were they to stay spare.
	partOfSpare = 0.5
	// mostApplying is in threads. Clients' writes queue behind it for the loop and for their shard, whatever is idle.
	mostApplying = 0.5
	// assuredSparePace is in cost a second. It is what a full cell gets, if its rounds are short enough.
	assuredSparePace = 12_500
	// The assured share is what the node applies in shareTime. The least is one batch of the link.
	shareTime       = 2500 * time.Microsecond
	leastShare Cost = 64
	// Beyond unprovenShare, it is no more than the node has lately finished in windowTime. The time that applying takes
	// may be a small part of what a piece costs, and a node that took on too much would lose its lead.
	unprovenShare Cost = 512
	// spareForASecond is in cores. It is well under one, since it must hold while two pieces are under way.
	spareForASecond = 0.2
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

// spareThreads is how many may apply what can wait, beyond what is assured.
func (c *Control) spareThreads() float64 { return min(partOfSpare*c.spareCores, mostApplying) }

// spareSpeed is how much of what can wait one thread applies in a second. It is not the node's average, once it is known.
// A client's write reads the record that it replaces, perhaps from the disk, and an entry of a backlog reads nothing.
func (c *Control) spareSpeed() float64 {
	if s := c.Spare.speed; s.seconds >= time.Microsecond.Seconds() {
		return s.cost / s.seconds
	}
	return c.speed
}

// share grows with the time that a round takes, but only where cores are to spare. Otherwise a long round is a sign of
// full machines.
func (c *Control) share() Cost {
	seconds := max(shareTime.Seconds(), c.spareThreads()*min(c.writes.roundTime.mean, windowTime).Seconds())
	return min(max(leastShare, Cost(c.spareSpeed()*seconds)), c.mostShare())
}

func (c *Control) mostShare() Cost { return max(unprovenShare, c.window) }

// space follows the start of a piece of work, and puts off the next by the time that it is worth. Time that was lost in
// waiting for a round may be made up.
func (l *TurnQueue) space(cost Cost) {
	if c := l.control; c.clientsWrite() {
		pace := assuredSparePace + c.spareSpeed()*c.spareThreads()
		due := max(l.notBefore, l.began.Add(-max(c.writes.roundTime.mean, shareTime)))
		l.notBefore = due.Add(min(time.Duration(float64(cost)/pace*float64(time.Second)), longestRest))
	}
}

// speed is how fast a turn queue's own work has lately been applied. Both sums forget a little with each piece.
type speed struct{ cost, seconds float64 }

func (s *speed) add(cost Cost, took time.Duration) {
	const kept = 0.98
	*s = speed{kept*s.cost + float64(cost), kept*s.seconds + took.Seconds()}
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
		return min(remoteShares*c.share(), c.mostShare())
	default:
		return min(c.window, c.appliedIn(windowTime))
	}
}

// hasRoom lets a second piece of what can wait begin beside one that fills the window, such as a step of an undo, if
// a core would otherwise be idle and no client writes here.
func (l *TurnQueue) hasRoom() bool {
	c := l.control
	return l.flying < l.window() || l.yields && l.pieces == 1 && c.spareCores >= spareForASecond && !c.clientsWrite()
}

// Room is how much a turn should begin, if its work can be cut to any size.
func (l *TurnQueue) Room() Cost { return max(l.window()-l.flying, leastShare) }

func (c *Control) clientsWrite() bool { return c.m.Now().Sub(c.wrote) < period }

func (c *Control) remoteClientsWrite() bool {
	return c.Live.began != 0 && c.m.Now().Sub(c.Live.began) < remoteQuiet
}

// rest holds the turn queue back after a piece of work, while the store falls behind.
func (l *TurnQueue) rest() {
	if l.control.strained {
		now := l.control.m.Now()
		l.notBefore = max(l.notBefore, now.Add(min(now.Sub(l.began)*(strainedSlowing-1), longestRest)))
	}
}
