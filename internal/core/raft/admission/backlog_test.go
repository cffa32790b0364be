package admission

import (
	"testing"
	"time"
)

func TestABacklogFollowsItsLeadersIdleTimeAndKeepsItsDeadline(t *testing.T) {
	const early, late, hopeless = 1000, 35_000, 1e9
	for name, test := range map[string]struct {
		backlog                  Backlog
		leaderIdle, followerBusy float64
		readsQueue               bool
		want                     int
	}{
		"no backlog":               {followerBusy: 2, want: assuredSparePace},
		"a full leader":            {backlog: Backlog{NeededPace: early}, leaderIdle: 0.1, want: slowestDrain},
		"a leader with time":       {backlog: Backlog{NeededPace: early}, leaderIdle: 0.45, followerBusy: 1.4, want: 30_000},
		"a full follower":          {backlog: Backlog{NeededPace: early}, leaderIdle: 1, followerBusy: 2, want: assuredSparePace},
		"late":                     {backlog: Backlog{NeededPace: late}, leaderIdle: 0.2, followerBusy: 1.4, want: late},
		"hopeless":                 {backlog: Backlog{NeededPace: hopeless}, followerBusy: 1.2, want: mostHurriedPace},
		"hopeless, in a full cell": {backlog: Backlog{NeededPace: hopeless}, followerBusy: 2, want: assuredSparePace},
		"hopeless, as reads queue": {backlog: Backlog{NeededPace: hopeless}, readsQueue: true, want: assuredSparePace / hardestRestraint},
		"stranded":                 {backlog: Backlog{NeededPace: early, Stranded: true}, followerBusy: 2, want: assuredSparePace},
		"stranded, and late":       {backlog: Backlog{NeededPace: late, Stranded: true}, followerBusy: 1.4, want: late},
	} {
		n := newNode()
		n.perUnit = 4 * time.Microsecond
		n.otherCores, n.readsQueue = test.followerBusy, test.readsQueue
		n.conditions.OwnSpareCores = test.leaderIdle
		n.offer("t", 1000, 2000, 1)
		n.SetBacklog(test.backlog)
		drain := n.drain()
		n.settle(drain)
		if drain.served() < test.want*9/10 || drain.served() > test.want*11/10 {
			t.Errorf("%s: it drained %d a second", name, drain.served())
		}
	}
}
