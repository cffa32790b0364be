package core_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// statuses asks the first running node of each region, as an operator who reaches both sides of any cut.
func (c *cluster) statuses() recovery.Statuses {
	statuses := recovery.Statuses{}
	ask := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}
	for _, region := range []pb.Region{east, west} {
		i := slices.IndexFunc(c.nodes[region], func(n *node) bool { return !n.machine.Dead() })
		if i < 0 {
			continue
		}
		var status *pb.StatusResponse
		c.nodes[region][i].core.Submit("test", []*pb.Request{ask}, func(r *pb.Response) { status = r.GetStatus().CloneVT() })
		if c.RunUntil(2*time.Second, func() bool { return status != nil }) {
			statuses[region] = status
		}
	}
	return statuses
}

// waitsFor reports whether the region lists such a wait, with an alarm that names the command which ends it.
func (c *cluster) waitsFor(region pb.Region, code string) bool {
	return listsWait(c.status(region), code)
}

// today is the date by the operator's calendar, which is right unless it has stopped.
func (c *cluster) today() time.Time { return cmp.Or(c.stoppedDate, rightCalendar.Add(c.Now())) }

// recover does as `homeport recover`, until every tenant is writable, and returns what its words assumed. It says nothing
// to a cluster that recovers by itself. It takes over from a region whose nodes are all dead or frozen.
func (c *cluster) recover() []recovery.Assumption {
	c.Helper()
	return c.recoverKeeping(0)
}

// recoverKeeping is the same with --keep. Where the command would stop to ask again, it is run again.
func (c *cluster) recoverKeeping(keep pb.Region) (assumed []recovery.Assumption) {
	c.Helper()
	for range 3 {
		more, err := c.runRecover(keep)
		assumed = append(assumed, more...)
		if err == nil {
			return assumed
		}
		c.Logf("recover: %v", err)
	}
	c.Fatalf("the cluster did not recover, after assuming %q: %v", assumed, c.statuses())
	return nil
}

// runRecover is one run of the command, by an operator who agrees to the first plan that has lasted.
func (c *cluster) runRecover(keep pb.Region) (assumed []recovery.Assumption, _ error) {
	began, options := c.Now(), recovery.Options{Date: c.today(), Keep: keep}
	run := recovery.Begin(options, func(recovery.Plan) error { return nil })
	for ; c.Now()-began < 2*time.Minute; c.Run(500 * time.Millisecond) {
		step, done, err := run.Next(c.statuses(), c.Now()-began)
		if done || err != nil {
			return assumed, err
		}
		if step == nil {
			continue
		}
		assumed = append(assumed, step.Assumes...)
		for _, order := range step.Orders {
			i := slices.IndexFunc(c.nodes[order.Region], func(n *node) bool { return !n.machine.Dead() })
			answer := c.doAt(c.nodes[order.Region][i], order.Request)
			c.Logf("%v recover: %s: %v", c.Now(), step.Does, answer)
		}
	}
	return assumed, errors.New("some tenants are not writable after two minutes")
}

func listsWait(status *pb.StatusResponse, code string) bool {
	listed := slices.ContainsFunc(status.GetWaits(), func(w *pb.Wait) bool { return w.Code == code })
	return listed && slices.ContainsFunc(status.GetAlarms(), func(alarm string) bool {
		return strings.HasPrefix(alarm, code+": ") && strings.Contains(alarm, "run `homeport ")
	})
}

func TestOneRecoverEndsEachOutage(t *testing.T) {
	t.Parallel()
	losePower := func(c *cluster, regions ...pb.Region) {
		for _, region := range regions {
			c.kill(region)
		}
		for _, region := range regions {
			c.start(region)
		}
	}
	startAllButOne := func(c *cluster, region pb.Region) {
		for _, n := range c.nodes[region][1:] {
			c.startNode(region, n, n.disk)
		}
	}
	for name, outage := range map[string]func(*cluster){
		"nothing":                func(*cluster) {},
		"West dies":              func(c *cluster) { c.kill(west) },
		"East loses power":       func(c *cluster) { losePower(c, east) },
		"East loses its disks":   func(c *cluster) { c.restartWith(east, nil) },
		"both lose power":        func(c *cluster) { losePower(c, east, west) },
		"power is lost in a cut": func(c *cluster) { c.cut(); losePower(c, east, west) },
		"both lose power, and only East returns": func(c *cluster) {
			c.kill(west)
			losePower(c, east)
		},
		"both lose power, and a machine stays down": func(c *cluster) {
			c.kill(east)
			losePower(c, west)
			startAllButOne(c, east)
		},
		"both lose power, and only two machines return": func(c *cluster) {
			c.kill(east)
			c.kill(west)
			startAllButOne(c, east)
		},
		"both lose power, and the witness stays down": func(c *cluster) {
			if c.witness != nil {
				c.witness.Kill()
			}
			losePower(c, east, west)
		},
		"the survivor dies, and the other returns": func(c *cluster) {
			c.kill(east)
			c.recover()
			c.must(west, put("acme", "y", "1", ""))
			c.kill(west)
			c.start(east)
		},
		"the survivor loses power": func(c *cluster) {
			c.kill(west)
			c.recover()
			losePower(c, east)
		},
		"East's processes are down for a while, and West is dead": func(c *cluster) {
			c.kill(west)
			c.crash(east)
			c.Run(10 * time.Second)
			c.start(east)
		},
	} {
		for sites, configure := range map[string]func(*core.Config){"a witness": func(*core.Config) {}, "two sites": twoSites} {
			t.Run(name+"/"+sites, func(t *testing.T) {
				c := newCluster(t, configure)
				c.create("acme", east)
				c.create("zenith", west)
				before := c.must(east, put("acme", "x", "1", "")).GetCommit().Epoch
				c.converge()
				outage(c)
				c.Run(10 * time.Second)
				if assumed, err := c.runRecover(0); err != nil {
					t.Fatalf("%v, after assuming %q: %v", err, assumed, c.statuses())
				}
				for _, tenant := range []string{"acme", "zenith"} {
					owner := c.tenant(c.statuses().Writers()[0], tenant).GetOwner()
					epoch := c.must(owner, put(tenant, "z", "1", "")).GetCommit().Epoch
					equal(c, "that the epoch has not fallen", epoch >= before, true)
				}
				equal(c, "the record", string(c.must(c.statuses().Writers()[0], get("acme", "x", "")).GetGet().GetValue()), "1")
			})
		}
	}
}

// East is restored from snapshots at other addresses. Its disks are old, so a word that they are current would be false.
func TestARegionThatWasRestoredElsewhereIsRecoveredOnTrueWords(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"two sites", "a witness", "a survivor"} {
		t.Run(story, func(t *testing.T) {
			c := newCluster(t, func(config *core.Config) {
				if story == "two sites" {
					twoSites(config)
				}
			})
			c.create("acme", east)
			c.create("zenith", west)
			if story == "a survivor" {
				c.crash(west)
				c.awaitOwner("zenith", east)
			}
			snapshots := c.disks(east)
			last := c.epochOfAWrite(east, "acme")
			c.kill(east)
			for _, n := range c.nodes[east] {
				n.peer.Address = "later-" + n.peer.Address
			}
			c.restartWith(east, snapshots)
			if story == "a survivor" {
				c.start(west)
			}
			c.Run(30 * time.Second)
			t.Log(c.status(east).Waits, c.status(west).Waits)
			plan, err := recovery.Make(c.statuses(), recovery.Options{Date: c.today()})
			equal(c, "the planner's error", err, nil)
			assumed, err := c.runRecover(0)
			equal(c, "the error", err, nil)
			isFalse := func(a recovery.Assumption) bool { return a.Fact == recovery.DisksCurrent }
			equal(c, "that a false word is asked for", slices.ContainsFunc(append(assumed, plan.Assumes()...), isFalse), false)
			c.converge()
			equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > last, true)
		})
	}
}
