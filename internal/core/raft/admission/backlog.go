package admission

// A drain lasts for minutes, and clients' writes feel it at their leader, where each is handed between threads ten times. On
// two cores they take 12 ms there while 0.45 of a core is idle, 45 ms with 0.2 and 110 ms with 0.1. So a drain follows the idle
// time of the leader itself: it gains while that has some, and rests while its host is crowded or a checkpoint runs.
//
// But a backlog also has a deadline, and never goes more slowly than would meet that, up to a bound.
const (
	// A drain has drainPerIdleCore for what the leader has idle beyond leadersReserve, and at least slowestDrain.
	leadersReserve   = 0.15
	drainPerIdleCore = 100_000
	slowestDrain     = 8000
	// A backlog may go beyond the usual pace up to mostHurriedPace. It takes the cell's unusableCores for that, and
	// gives the rise up as the last of those go.
	mostHurriedPace = 50_000
)

// Backlog is what the node's leaders have yet to receive from the other region. The zero value says that they are current.
type Backlog struct {
	// NeededPace is the cost a second that would meet its deadlines.
	NeededPace float64
	// Stranded says that some of it is for the ledger. That is soon over, and does not rest for the sake of writes.
	Stranded bool
}

// SetBacklog is to be called many times a second.
func (c *Control) SetBacklog(b Backlog) { c.backlog = b }

// paceWithBacklog returns the pace of what can wait, given what that would be with no backlog.
func (c *Control) paceWithBacklog(usual float64) float64 {
	idle := min(max(0, c.spareCores/unusableCores), 1)
	hurried := assuredSparePace + idle*(mostHurriedPace-assuredSparePace)
	needed := min(c.backlog.NeededPace, hurried)
	if needed == 0 || c.backlog.Stranded {
		return max(usual, needed)
	}
	leaders := (c.ownSpareCores - leadersReserve) * drainPerIdleCore
	return max(min(leaders, max(usual, hurried)), needed, slowestDrain)
}
