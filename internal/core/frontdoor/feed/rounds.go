package feed

import (
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// roundsAtOnce is how many of a quota account's pages may be asking shards at one node. A page holds its items
// meanwhile, and each may be 4 MiB that crosses the region's network. One that waits holds nothing.
const roundsAtOnce = 2

// feedRounds has each quota account's pages take turns.
type feedRounds struct {
	m     machine.Machine
	lines map[quota.Account]*roundLine
}

type roundLine struct {
	running int
	waiting []waitingRound
}

type waitingRound struct {
	deadline    machine.Instant
	begin, shed func()
}

// enter calls shed if the turn comes too late, and otherwise begin, after which leave must be called.
func (r *feedRounds) enter(account quota.Account, begin, shed func()) {
	line := r.lines[account]
	if line == nil {
		line = &roundLine{}
		r.lines[account] = line
	}
	if line.running == roundsAtOnce {
		line.waiting = append(line.waiting, waitingRound{r.m.Now().Add(limits.ReadWait), begin, shed})
		return
	}
	line.running++
	begin()
}

func (r *feedRounds) leave(account quota.Account) {
	line := r.lines[account]
	for len(line.waiting) > 0 {
		next := line.waiting[0]
		line.waiting[0], line.waiting = waitingRound{}, line.waiting[1:]
		if r.m.Now() < next.deadline {
			r.m.Post(next.begin)
			return
		}
		r.m.Post(next.shed)
	}
	line.running--
	if line.running == 0 {
		delete(r.lines, account)
	}
}
