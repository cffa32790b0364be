package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestOneRecoverEndsEachOutage(t *testing.T) {
	t.Parallel()
	losePower := func(c *Cluster, regions ...pb.Region) {
		for _, region := range regions {
			c.Kill(region)
		}
		for _, region := range regions {
			c.StartRegion(region)
		}
	}
	startAllButOne := func(c *Cluster, region pb.Region) {
		for _, n := range c.Nodes[region][1:] {
			c.StartNode(region, n, n.Disk)
		}
	}
	for name, outage := range map[string]func(*Cluster){
		"nothing":                func(*Cluster) {},
		"West dies":              func(c *Cluster) { c.Kill(West) },
		"East loses power":       func(c *Cluster) { losePower(c, East) },
		"East loses its disks":   func(c *Cluster) { c.RestartWith(East, nil) },
		"both lose power":        func(c *Cluster) { losePower(c, East, West) },
		"power is lost in a cut": func(c *Cluster) { c.Cut(); losePower(c, East, West) },
		"both lose power, and only East returns": func(c *Cluster) {
			c.Kill(West)
			losePower(c, East)
		},
		"both lose power, and a machine stays down": func(c *Cluster) {
			c.Kill(East)
			losePower(c, West)
			startAllButOne(c, East)
		},
		"both lose power, and only two machines return": func(c *Cluster) {
			c.Kill(East)
			c.Kill(West)
			startAllButOne(c, East)
		},
		"both lose power, and the witness stays down": func(c *Cluster) {
			if c.Witness != nil {
				c.Witness.Kill()
			}
			losePower(c, East, West)
		},
		"the survivor dies, and the other returns": func(c *Cluster) {
			c.Kill(East)
			c.Recover()
			c.Must(West, Put("acme", "y", "1", ""))
			c.Kill(West)
			c.StartRegion(East)
		},
		"the survivor loses power": func(c *Cluster) {
			c.Kill(West)
			c.Recover()
			losePower(c, East)
		},
		"East's processes are down for a while, and West is dead": func(c *Cluster) {
			c.Kill(West)
			c.Crash(East)
			c.Run(10 * time.Second)
			c.StartRegion(East)
		},
	} {
		for sites, configure := range map[string]func(*core.Config){"a witness": func(*core.Config) {}, "two sites": TwoSites} {
			t.Run(name+"/"+sites, func(t *testing.T) {
				c := NewCluster(t, configure)
				c.Create("acme", East)
				c.Create("zenith", West)
				before := c.Must(East, Put("acme", "x", "1", "")).GetCommit().Epoch
				c.Converge()
				outage(c)
				c.Run(10 * time.Second)
				if assumed, err := c.RunRecover(0); err != nil {
					t.Fatalf("%v, after assuming %q: %v", err, assumed, c.Statuses())
				}
				for _, tenant := range []string{"acme", "zenith"} {
					owner := c.Tenant(c.Statuses().Writers()[0], tenant).GetOwner()
					epoch := c.Must(owner, Put(tenant, "z", "1", "")).GetCommit().Epoch
					Equal(c, "that the epoch has not fallen", epoch >= before, true)
				}
				Equal(c, "the record", string(c.Must(c.Statuses().Writers()[0], Get("acme", "x", "")).GetGet().GetValue()), "1")
			})
		}
	}
}

// East is restored from snapshots at other addresses. Its disks are old, so a word that they are current would be false.
func TestARegionThatWasRestoredElsewhereIsRecoveredOnTrueWords(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"two sites", "a witness", "a survivor"} {
		t.Run(story, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) {
				if story == "two sites" {
					TwoSites(config)
				}
			})
			c.Create("acme", East)
			c.Create("zenith", West)
			if story == "a survivor" {
				c.Crash(West)
				c.AwaitOwner("zenith", East)
			}
			snapshots := c.Disks(East)
			last := c.EpochOfAWrite(East, "acme")
			c.Kill(East)
			for _, n := range c.Nodes[East] {
				n.Peer.Address = "later-" + n.Peer.Address
			}
			c.RestartWith(East, snapshots)
			if story == "a survivor" {
				c.StartRegion(West)
			}
			c.Run(30 * time.Second)
			t.Log(c.Status(East).Waits, c.Status(West).Waits)
			plan, err := recovery.Make(c.Statuses(), recovery.Options{Date: c.Today()})
			Equal(c, "the planner's error", err, nil)
			assumed, err := c.RunRecover(0)
			Equal(c, "the error", err, nil)
			isFalse := func(a recovery.Assumption) bool { return a.Fact == recovery.DisksCurrent }
			Equal(c, "that a false word is asked for", slices.ContainsFunc(append(assumed, plan.Assumes()...), isFalse), false)
			c.Converge()
			Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > last, true)
		})
	}
}
