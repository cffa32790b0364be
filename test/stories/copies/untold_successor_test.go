package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// Some harmless faults list a possible loss. Each story here leaves every machine as one of those does, and loses a
// write.

type datedWrite struct {
	*pb.CommitResponse
	at time.Time
}

func datedWriteOfEast(c *Cluster) datedWrite {
	c.EpochOfAWrite(East, "acme")
	return datedWrite{c.Must(East, Put("acme", "lost", "1", "")).GetCommit(), c.Today()}
}

func (w datedWrite) isOfTheTenantsAndTimeOf(loss *pb.Loss) bool {
	at := w.at.UnixMilli()
	return slices.Contains(loss.Tenants, "acme") && loss.Window.FromUnixMs < at && at <= loss.Window.ToUnixMs
}

func (w datedWrite) demandListed(c *Cluster) {
	c.Helper()
	position, _ := ownership.ParseToken("acme", w.Token)
	covers := func(loss *pb.Loss) bool {
		return loss.Region == East && loss.Window.AfterOffset < position.Offset && w.isOfTheTenantsAndTimeOf(loss)
	}
	if losses := c.Losses(East); !slices.ContainsFunc(losses, covers) {
		c.Fatalf("no window has offset %d at %d: %v", position.Offset, w.at.UnixMilli(), losses)
	}
}

// isInAnyWindow reports whether a loss of its log has the write, by either its offset or its time.
func (w datedWrite) isInAnyWindow(c *Cluster) bool {
	position, _ := ownership.ParseToken("acme", w.Token)
	return slices.ContainsFunc(c.Losses(East), func(loss *pb.Loss) bool {
		reaches := loss.Window.AfterOffset < position.Offset || loss.Window.FromUnixMs < w.at.UnixMilli()
		return loss.Region == East && slices.Contains(loss.Tenants, "acme") && reaches
	})
}

// Bug 796. The witness's file is its latest.
func TestAStopOfTheWholeClusterListsWhatCopiesWroteMeanwhile(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	c.UseRightCalendar()
	disk := giveTheWitnessADisk(c)
	c.Crash(East)
	c.Crash(West)
	c.Witness.Kill()
	originals := slices.Clone(c.Nodes[East])
	for i, n := range originals {
		c.Nodes[East][i] = &Node{Name: n.Name, Peer: n.Peer, Disk: n.Synced()}
	}
	c.StartRegion(East)
	c.Recover()
	lost := datedWriteOfEast(c)

	c.Kill(East)
	copy(c.Nodes[East], originals)
	bootWitnessOn(c, disk)
	c.StartRegion(East)
	c.StartRegion(West)
	c.DemandEveryTenantWritable()
	lost.demandListed(c)
}

// The witness runs throughout, but hears nobody while the copies do. So it cannot clear the originals' lapse.
func TestALapseListsWhatCopiesWroteOutOfTheWitnessesHearing(t *testing.T) {
	for name, meanwhile := range map[string]func(*Cluster){
		"West returns first": func(*Cluster) {},
		"East takes over, writes and changes leaders": func(c *Cluster) {
			c.Recover()
			for range 20 {
				c.EpochOfAWrite(East, "acme")
			}
			c.RestartInTurn(East)
		},
	} {
		t.Run(name, func(t *testing.T) { loseCopiesThatTheWitnessMissed(t, meanwhile) })
	}
}

func loseCopiesThatTheWitnessMissed(t *testing.T, meanwhile func(*Cluster)) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	c.UseRightCalendar()
	c.AwaitWitness()
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.Witness || to.Site == machine.Witness }
	originals := slices.Clone(c.Nodes[East])
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, originals, new([]*Node))
	c.Recover()
	lost := datedWriteOfEast(c)

	c.Kill(West)
	returnTo(c, originals)
	c.Heal()
	meanwhile(c)
	recoverWithAnEmptyWest(c)
	lost.demandListed(c)
}

func recoverWithAnEmptyWest(c *Cluster) {
	c.RestartWith(West, nil)
	c.Run(5 * time.Second)
	c.Recover()
	c.DemandEveryTenantWritable()
	c.Converge()
}

// returnTo powers East's copies off, and lets the originals reach everyone again.
func returnTo(c *Cluster, originals []*Node) {
	c.Kill(East)
	copy(c.Nodes[East], originals)
	route := c.Route
	c.Route = func(_ *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.Concat(route(c.Witness, to), route(originals[0].Machine, to))
	}
}

// loseCopiesOfLeasedOriginals has the originals keep their lease throughout. To them, West has only lost its disks.
func loseCopiesOfLeasedOriginals(c *Cluster) datedWrite {
	originals := slices.Clone(c.Nodes[East])
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, originals, &[]*Node{{Machine: c.Witness}})
	apart := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		isOriginal := slices.ContainsFunc(originals, func(n *Node) bool { return n.Machine == from })
		if to.Site == machine.Witness && !isOriginal {
			return nil
		}
		return apart(from, to)
	}
	c.Recover()
	lost := datedWriteOfEast(c)
	Equal(c, "that the originals hold a lease", HoldsLease(originals), true)

	c.Kill(West)
	c.Route = apart
	returnTo(c, originals)
	recoverWithAnEmptyWest(c)
	Equal(c, "that the copies' write is in force", c.InForce(East, "acme", "lost"), false)
	return lost
}

var withAndWithoutAWitness = map[string]func(*core.Config){"a witness": ManualFailover, "two sites": TwoSites}

func TestOriginalsThatKeptTheirLeaseListWhatCopiesWrote(t *testing.T) {
	for name, sites := range withAndWithoutAWitness {
		t.Run(name, func(t *testing.T) {
			knownissue.Stands(t, 1220, "no window has offset")
			c := NewClusterWithATenantEach(t, sites)
			loseCopiesOfLeasedOriginals(c).demandListed(c)
		})
	}
}

func TestTheOtherRegionsLossHasTheTenantAndTimeOfWhatCopiesWrote(t *testing.T) {
	for name, sites := range withAndWithoutAWitness {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, sites)
			lost := loseCopiesOfLeasedOriginals(c)
			for _, region := range []pb.Region{East, West} {
				Equal(c, "that a loss has them", slices.ContainsFunc(c.Losses(region), lost.isOfTheTenantsAndTimeOf), true)
				Equal(c, "the alarm", c.HasAlarm(region, "may have been lost"), true)
			}
		})
	}
}

// The copies reach nobody, so no machine of the cluster sees any fault.
func TestWhatCopiesWroteOnANetworkOfTheirOwnIsListed(t *testing.T) {
	knownissue.Stands(t, 1220, "no window has offset")
	c := NewClusterWithATenantEach(t)
	c.Converge()
	copies := c.Elsewhere(map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)})
	lost := datedWriteOfEast(copies)
	copies.Kill(East)
	copies.Kill(West)
	c.Run(copies.Now() - c.Now())
	c.DemandEveryTenantWritable()
	lost.demandListed(c)
}
