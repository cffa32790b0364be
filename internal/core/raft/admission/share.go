package admission

import (
	"math"
	"time"
)

// While clients write, what can wait is bounded by the processor time that they leave on the fullest node of the cell.
// That is mostly a follower, since followers serve the reads. It has two bounds, and each is a little that is assured
// and more for each core that is to spare:
//
//   - Its pieces are spaced evenly, at a pace.
//   - It may have a share under way, which is enough to keep that pace, and all that a stall can pile up.
//
// So it is a thin stream, of which a client's write meets one piece. Work that can be cut to any size is cut to a part
// of what a write takes anyway.
//
// Its own work makes less spare, so it settles where it takes a little less than it leaves idle. Nothing is compared
// with a usual latency. But a queue of clients' requests that never empties will end in refusals, so while some node
// of the cell has one, both bounds shrink, what is assured included.
const (
	// It may spend partOfSpare of the cores that are to spare on applying. With the log, the link, checkpoints and
	// compaction it then takes about all of them, were they to stay spare.
	partOfSpare = 0.25
	// unusableCores are idle even on a full machine, between its threads' turns.
	unusableCores = 0.25
	// While clients queue the bounds halve at each review, down to one part in hardestRestraint. They then take
	// restraintHalfLife to double.
	hardestRestraint  = 8
	restraintHalfLife = 2 * time.Second
	// mostApplying is in threads. Clients' writes queue behind it for the loop and for their shard, whatever is idle.
	mostApplying = 0.5
	// assuredSparePace is in cost a second. It is what a full cell gets, unless its clients queue.
	assuredSparePace = 20_000
	// A backlog that would miss its deadline may raise that to mostHurriedPace. It takes the unusableCores for that,
	// so writes wait longer, and it gives the rise up as the last of those go.
	mostHurriedPace = 50_000
	// To send an entry costs less than a third of what it does to receive one.
	sendsPerApplying = 3
	// The share is at least what the node applies in shareTime. The least is one batch of the link.
	shareTime       = 2500 * time.Microsecond
	leastShare Cost = 64
	// It keeps the pace for the time of so many of clients' writes. A piece takes as long as one of those, and is then
	// applied, and the next may wait for a round.
	roundsInShare = 2
	// A piece is applied in one part in piecesInRound of the time that a client's write takes.
	piecesInRound = 2
	// Beyond unprovenShare, it is no more than the node has lately finished in windowTime. The time that applying takes
	// may be a small part of what a piece costs, and a node that took on too much would lose its lead.
	unprovenShare Cost = 512
	// spareForASecond is in cores. It is well under one, since it must hold while two pieces are under way.
	spareForASecond = 0.2
	// windowsPerIdleCore lets several steps of an undo be under way, each of which takes about windowTime.
	windowsPerIdleCore = 4
	// idleAfter is how long no client must have written before that, since a write may wait behind all those windows.
	idleAfter = 3 * time.Second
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
func (c *Control) spareThreads() float64 {
	return min(partOfSpare*max(0, c.spareCores-unusableCores), mostApplying)
}

// reviewRestraint ends a period.
func (c *Control) reviewRestraint(clientsQueue bool, elapsed time.Duration) {
	if clientsQueue {
		c.restraint = min(2*c.restraint, hardestRestraint)
	} else {
		c.restraint = max(1, c.restraint/math.Exp2(elapsed.Seconds()/restraintHalfLife.Seconds()))
	}
}

// spareSpeed is how much of what can wait one thread applies in a second. It is not the node's average, once it is known.
// A client's write reads the record that it replaces, perhaps from the disk, and an entry of a backlog reads nothing.
func (c *Control) spareSpeed() float64 {
	if s := c.Spare.speed; s.seconds >= time.Microsecond.Seconds() {
		return s.cost / s.seconds
	}
	return c.speed
}

// sparePace is in cost a second.
func (c *Control) sparePace() float64 {
	return max(assuredSparePace+c.spareSpeed()*c.spareThreads(), c.hurriedPace()) / c.restraint
}

// SetNeededPace tells the cost a second at which the node's backlogs would meet their deadlines.
func (c *Control) SetNeededPace(pace float64) { c.neededPace = pace }

func (c *Control) hurriedPace() float64 {
	idle := min(max(0, c.spareCores/unusableCores), 1)
	return min(c.neededPace, assuredSparePace+idle*(mostHurriedPace-assuredSparePace))
}

// SendingPace is how much of a backlog the node may read and send in a second, beyond what its clients write. A region
// that has just returned has no clients of its own, and would take all that this node could give.
func (c *Control) SendingPace() float64 {
	if !c.hasClients() {
		return math.Inf(1)
	}
	return max(assuredSparePace/2, sendsPerApplying*c.sparePace())
}

// share grows with the time that a round takes, so that the pace alone sets the rate.
func (c *Control) share() Cost {
	share := max(c.sparePace()*roundsInShare*c.round().Seconds(), c.spareSpeed()*shareTime.Seconds()/c.restraint)
	return min(max(leastShare, Cost(share)), c.mostShare())
}

// round is the time that a client's write takes, unless that is so long that it must have stalled.
func (c *Control) round() time.Duration { return min(c.writes.roundTime.mean, windowTime) }

func (c *Control) mostShare() Cost { return max(unprovenShare, c.window) }

// space follows the start of a piece of work, and puts off the next by the time that it is worth. Time that was lost in
// waiting for a round may be made up.
func (l *TurnQueue) space(cost Cost) {
	if c := l.control; c.hasClients() {
		due := max(l.notBefore, l.began.Add(-max(c.writes.roundTime.mean, shareTime)))
		l.notBefore = due.Add(min(time.Duration(float64(cost)/c.sparePace()*float64(time.Second)), longestRest))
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
	case c.hasClients():
		return c.share()
	case c.remoteClientsWrite():
		return min(remoteShares*c.share(), c.mostShare()) + c.idleWindow()
	default:
		return min(c.window, c.appliedIn(windowTime)) + c.idleWindow()
	}
}

// idleWindow is what a node with no clients of its own may add to its window while its cell has cores to spare. Its cores
// would otherwise stand idle whenever a round is slow, and its backlogs would wait for the steps of an undo.
func (c *Control) idleWindow() Cost {
	if c.strained || c.m.Now().Sub(c.wrote) < idleAfter {
		return 0
	}
	idle := min(max(0, c.spareCores-unusableCores), 1)
	return Cost(idle * windowsPerIdleCore * float64(c.window))
}

// hasRoom lets a second piece of what can wait begin beside one that fills the window, such as a step of an undo, if
// a core would otherwise be idle and no client writes here.
func (l *TurnQueue) hasRoom() bool {
	c := l.control
	return l.flying < l.window() || l.yields && l.pieces == 1 && c.spareCores >= spareForASecond && !c.hasClients()
}

// Room is how much a turn should begin, if its work can be cut to any size.
func (l *TurnQueue) Room() Cost {
	room := l.window() - l.flying
	if c := l.control; c.hasClients() {
		room = min(room, Cost(c.spareSpeed()*c.round().Seconds()/piecesInRound))
	}
	return max(room, leastShare)
}

// hasClients reports whether some write here, or have lately had to queue.
func (c *Control) hasClients() bool { return c.m.Now().Sub(c.wrote) < period || c.restraint > 1 }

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
