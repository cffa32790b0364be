package admission

import "time"

// Paces, in cost a second.
const (
	slowestPace = 2500
	// restingPace is where the turn queue starts from. It is for a whole cell, whose shards have one leader.
	restingPace = 30_000
	// burst is how much unused time it may save up.
	burst = 10 * time.Millisecond
)

// pacedQueue is a turn queue of what tenants send beyond their allowances. Its pace follows the latency of the others.
type pacedQueue struct {
	TurnQueue
	pace  float64
	begun Cost // since the last review
}

func (c *Control) pacedQueue() *pacedQueue {
	return &pacedQueue{TurnQueue: TurnQueue{control: c}, pace: restingPace}
}

func (l *pacedQueue) beginAt(pace float64, cost Cost) {
	l.Begin(cost)
	l.begun += cost
	l.notBefore = max(l.notBefore, l.began.Add(-burst)).Add(time.Duration(float64(cost) / pace * float64(time.Second)))
}

// adjust multiplies the pace. A pace that was not used says nothing of what the node can bear, so it
// is never left far above what was.
func (l *pacedQueue) adjust(factor float64, elapsed time.Duration) {
	if l.begun+l.flying == 0 && l.line.Empty() {
		factor = max(factor, 1) // whatever slowed the clients, it was not this turn queue
	}
	used := float64(l.begun) / elapsed.Seconds()
	l.pace = max(slowestPace, min(l.pace*factor, max(restingPace, 2*used)))
	l.begun = 0
}
