package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/release"
)

const crowdedGroups = 4

// onHosts returns a busy cell that "a" leads, and whose hosts then withhold those shares of the time.
func onHosts(t *testing.T, stolen map[string]float64) *cluster {
	c := oneLeader(t, crowdedGroups)
	for _, n := range c.nodes {
		n.host.RecordLevel(release.Rolling, func(error) {})
	}
	c.keepBusy(time.Second)
	for name, share := range stolen {
		c.node(name).m.Stolen = share
	}
	return c
}

func TestLeadershipLeavesACrowdedHost(t *testing.T) {
	for name, test := range map[string]struct {
		stolen map[string]float64
		leader string
		moves  uint64
	}{
		"the leader's is crowded":      {map[string]float64{"a": 0.4, "b": 0.05}, "b", 1},
		"so is the next node's":        {map[string]float64{"a": 0.4, "b": 0.5, "c": 0.05}, "c", 1},
		"all are":                      {map[string]float64{"a": 0.5, "b": 0.3, "c": 0.4}, "a", 0},
		"it withholds little":          {map[string]float64{"a": 0.15}, "a", 0},
		"only a follower's is crowded": {map[string]float64{"b": 0.5}, "a", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := onHosts(t, test.stolen)
			if elections := c.keepBusy(40 * time.Second); elections != test.moves*crowdedGroups {
				t.Errorf("there were %d elections", elections)
			}
			for id := range GroupID(crowdedGroups) {
				if leader := c.leader(id).node.name; leader != test.leader {
					t.Errorf("%s leads group %d", leader, id)
				}
			}
			for _, n := range c.nodes {
				n.m.Stolen = 0
			}
			c.settle()
		})
	}
}

func TestACrowdedMomentMovesNoLeader(t *testing.T) {
	c := onHosts(t, map[string]float64{"a": 0.6})
	elections := c.keepBusy(time.Second)
	c.node("a").m.Stolen = 0
	if elections += c.keepBusy(5 * time.Second); elections != 0 {
		t.Errorf("there were %d elections", elections)
	}
}

func TestLeadershipStaysAwayFromAHostThatIsOnlyLessCrowded(t *testing.T) {
	c := onHosts(t, map[string]float64{"a": 0.4})
	elections := c.keepBusy(10 * time.Second)
	c.node("a").m.Stolen = 0.15
	if elections += c.keepBusy(30 * time.Second); elections != crowdedGroups {
		t.Errorf("%d groups were handed over %d times", crowdedGroups, elections)
	}
}

func TestTimeThatIsWithheldFromWhoeverLeadsMovesLeadershipOnce(t *testing.T) {
	c := onHosts(t, nil)
	var elections uint64
	for range 200 {
		for _, n := range c.nodes {
			n.m.Stolen = 0
			if n.lists[0].status.Leading {
				n.m.Stolen = 0.4
			}
		}
		elections += c.keepBusy(time.Second / 10)
	}
	if elections != crowdedGroups {
		t.Errorf("%d groups were handed over %d times", crowdedGroups, elections)
	}
}

func TestASuccessorWhoseHostBecomesCrowdedGivesWayToo(t *testing.T) {
	c := onHosts(t, map[string]float64{"a": 0.4})
	if elections := c.keepBusy(5 * time.Second); elections != crowdedGroups {
		t.Fatalf("there were %d elections", elections)
	}
	c.node("b").m.Stolen = 0.44
	c.keepBusy(10 * time.Second)
	for id := range GroupID(crowdedGroups) {
		if leader := c.leader(id).node.name; leader != "c" {
			t.Errorf("%s leads group %d", leader, id)
		}
	}
}
