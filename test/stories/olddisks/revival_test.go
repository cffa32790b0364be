package olddisks

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// West is cut off from everyone, and does not know that East has taken over. East's former machines then start on disks from
// before that, and reach only West. East moves before the takeover, or after it.
func TestOldDisksDoNotReviveARegionThatWasDeposed(t *testing.T) {
	for _, movesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("West hears of the move: ", movesFirst), func(t *testing.T) {
			c := SecondCluster{Cluster: NewCluster(t)}
			c.Create("acme", West)
			c.Run(5 * time.Second)
			old := c.Disks(East)
			if movesFirst {
				c.Founders, c.Later = c.ReaddressFounders()
			}
			c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.West) != (to.Site == machine.West) }
			c.AwaitOwner("acme", East)
			epoch := c.Must(East, Put("acme", "x", "1", "")).GetCommit().GetEpoch()
			if !movesFirst {
				c.Founders, c.Later = c.ReaddressFounders()
			}
			c.CopyBeside(c.Founders, c.Later, old)
			c.Isolate(c.IsSecond)
			c.DemandOneLease(20 * time.Second)
			c.WriteThrough(5*time.Second, &epoch, c.Nodes[West][0], c.Later[0])
			Equal(c.Cluster, "that West holds a lease", HoldsLease(c.Nodes[West]), false)
		})
	}
}

// West's old disks have East at its former machines, which start on copies of their own. But West also reaches the East that writes.
func TestOldDisksKeepToTheEastThatStillWrites(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": TwoSites, "a witness": ManualFailover} {
		for _, late := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprint(name, ", reached after ", late), func(t *testing.T) {
				c := PrepareSecondCluster(NewCluster(t, configure), false)
				c.Attend()
				c.Must(East, Put("acme", "x", "1", ""))
				c.StartSecond()
				c.DemandOneLease(late)
				c.Blocked = func(from, to machine.Peer) bool {
					return from.Site == to.Site && IsAt(c.Later, from) != IsAt(c.Later, to)
				}
				for range 300 {
					c.Run(100 * time.Millisecond)
					Equal(c.Cluster, "that the East which writes holds a lease", HoldsLease(c.Later), true)
					Equal(c.Cluster, "that the copies hold one", HoldsLease(c.Founders), false)
				}
				Equal(c.Cluster, "that West holds one", HoldsLease(c.Nodes[West]), true)
				c.Kill(East)
				c.Nodes[East] = c.Later
				c.Converge()
				inForce := c.Do(West, Get("acme", "x", "")).GetError() == nil
				Equal(c.Cluster, "that the write which West had missed is in force or in the ledger", inForce || len(c.Ledger(West)) == 1, true)
				c.EpochOfAWrite(East, "acme")
			})
		}
	}
}

// West cannot tell this from TestAWestThatMissesTheWitnessDoesNotReviveAnEastThatItReplaced.
func TestAPowerLossWithoutTheWitnessEndsWithOrWithoutItsReturn(t *testing.T) {
	for name, end := range map[string]func(*Cluster){
		"its return":      (*Cluster).BootWitnessAgain,
		"a word for West": func(c *Cluster) { c.Must(West, Vouch("region")) },
		"a word for East": func(c *Cluster) { c.Must(East, Vouch("region")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Witness.Kill()
			disks := c.Disks(West)
			c.Kill(West)
			c.Run(5 * time.Second) // East's lease runs out
			c.RestartWith(West, disks)
			c.Run(15 * time.Second)
			Equal(c, "that West says why it waits", c.WaitsFor(West, pb.WaitBothForgot), true)
			end(c)
			c.Attend()
			c.Converge()
			c.Must(East, Put("acme", "x", "1", ""))
		})
	}
}

// A survivor has a lease of its own, so no other founding can be writing in its name.
func TestASurvivorTakesARegionBackWithoutTheWitness(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	disks := c.Disks(East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Witness.Kill()
	c.RestartWith(East, disks)
	c.Converge()
	c.FailBack("acme")
}

func TestAWordThatWasGivenBeforeTheOtherRegionStartedIsGivenAgain(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Witness.Kill()
	disks := c.Disks(West)
	c.Kill(West)
	c.Run(5 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(10 * time.Second)
	c.RestartWith(West, disks)
	c.Run(15 * time.Second)
	Equal(c, "that West says why it waits", c.WaitsFor(West, pb.WaitBothForgot), true)
	c.Must(East, Vouch("region"))
	c.Must(West, FormerMachinesOff())
	c.Converge()
	c.Must(East, Put("acme", "x", "1", ""))
}
