package olddisks

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// lookEvery is how often the command reads the statuses.
const lookEvery = 500 * time.Millisecond

// eachOutageOfRealProcesses plays those after which test/faults and test/upgrade run the command.
func eachOutageOfRealProcesses(t *testing.T, story func(c *Cluster)) {
	blackout := func(returning int) func(*Cluster) {
		return func(c *Cluster) {
			c.Kill(West)
			c.Kill(East)
			c.StartRegion(West)
			for _, n := range c.Nodes[East][:returning] {
				c.StartNode(East, n, n.Disk)
			}
		}
	}
	rescheduling := func(disks string) func(*Cluster) {
		return func(c *Cluster) {
			if c.Witness != nil {
				c.Crash(West)
				c.AwaitOwner("zenith", East)
				defer c.StartRegion(West)
			}
			former := slices.Clone(c.Nodes[East][:2])
			c.ReplaceAtTheSameAddressesOn(SuccessorsDisks[disks], former, new([]*Node))
			c.Run(5 * time.Second)
			for _, n := range former {
				n.Kill()
			}
		}
	}
	afterATakeover := func(befall func(*Cluster)) func(*Cluster) {
		return func(c *Cluster) {
			c.Kill(East)
			c.AwaitOwner("acme", West)
			befall(c)
			c.StartRegion(East)
		}
	}
	for name, outage := range map[string]struct {
		configure func(*core.Config)
		befall    func(*Cluster)
	}{
		"a blackout":                              {WithWitness, blackout(3)},
		"a machine stays down":                    {WithWitness, blackout(2)},
		"a machine stays down, two sites":         {TwoSites, blackout(2)},
		"East loses its disks, two sites":         {TwoSites, func(c *Cluster) { c.RestartWith(East, nil) }},
		"the survivor dies":                       {WithWitness, afterATakeover(func(c *Cluster) { c.Kill(West) })},
		"the survivor loses its disks":            {WithWitness, afterATakeover(func(c *Cluster) { c.RestartWith(West, nil) })},
		"a survivor is moved to empty disks":      {WithWitness, rescheduling("empty")},
		"a survivor is moved to copies":           {WithWitness, rescheduling("copies")},
		"East is moved to empty disks, two sites": {TwoSites, rescheduling("empty")},
		"East is moved to copies, two sites":      {TwoSites, rescheduling("copies")},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, outage.configure)
			c.Converge()
			outage.befall(c)
			story(c)
		})
	}
}

func TestOneRecoverSufficesHoweverSoonItStarts(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			eachOutageOfRealProcesses(t, func(c *Cluster) {
				c.Run(delay)
				_, err := c.RunRecover(0)
				Equal(c, "the error", err, nil)
			})
		})
	}
}

// On a busy machine a region may not answer in time, or may answer without the waits that only a leader knows of.
func TestTheQuestionCoversEveryWordThoughSomeStatusesAreIncomplete(t *testing.T) {
	t.Parallel()
	eachOutageOfRealProcesses(t, func(c *Cluster) {
		var seen []recovery.Statuses
		for range 80 {
			seen = append(seen, c.Statuses())
			c.Run(lookEvery)
		}
		needed, err := c.RunRecover(0)
		Equal(c, "the error", err, nil)
		for start := range 24 {
			for gap, statuses := range withEachGap(seen[start:]) {
				shown := question(statuses).Assumes()
				for _, assumption := range needed {
					if !slices.Contains(shown, assumption) {
						c.Fatalf("from look %d, with %s, the question lacks that %s", start, gap, assumption)
					}
				}
			}
		}
	})
}

// withEachGap returns the statuses as they would be if a region were silent, or listed no waits, for some looks.
func withEachGap(seen []recovery.Statuses) map[string][]recovery.Statuses {
	spoiled := map[string][]recovery.Statuses{}
	for _, region := range []pb.Region{East, West} {
		for from := range 14 {
			add := func(what string, looks int, spoil func(recovery.Statuses)) {
				all := slices.Clone(seen)
				for i := from; i < from+looks && all[i][region] != nil; i++ {
					all[i] = maps.Clone(all[i])
					spoil(all[i])
				}
				spoiled[fmt.Sprintf("no %s of %s for %d looks from %d", what, region.Name(), looks, from)] = all
			}
			for _, looks := range []int{1, 5, 16} {
				add("status", looks, func(s recovery.Statuses) { delete(s, region) })
				add("waits", looks, func(s recovery.Statuses) {
					s[region] = s[region].CloneVT()
					s[region].Waits = nil
				})
			}
		}
	}
	return spoiled
}

// question returns the plan that a run shows, if it reads these statuses in turn.
func question(seen []recovery.Statuses) (shown recovery.Plan) {
	run := recovery.Begin(recovery.Options{}, func(plan recovery.Plan) error {
		shown = plan
		return nil
	})
	for i := 0; i < len(seen) && shown.Steps == nil; i++ {
		_, _, _ = run.Next(seen[i], time.Duration(i)*lookEvery) // after an error nothing is shown
	}
	return shown
}
