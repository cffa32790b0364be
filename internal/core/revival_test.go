package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// West is cut off from everyone, and does not know that East has taken over. East's former machines then start on disks from
// before that, and reach only West. East moves before the takeover, or after it.
func TestOldDisksDoNotReviveARegionThatWasDeposed(t *testing.T) {
	for _, movesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("West hears of the move: ", movesFirst), func(t *testing.T) {
			c := secondCluster{cluster: newCluster(t)}
			c.create("acme", west)
			c.Run(5 * time.Second)
			old := c.disks(east)
			if movesFirst {
				c.founders, c.later = c.readdressFounders()
			}
			c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.West) != (to.Site == machine.West) }
			c.awaitOwner("acme", east)
			epoch := c.must(east, put("acme", "x", "1", "")).GetCommit().GetEpoch()
			if !movesFirst {
				c.founders, c.later = c.readdressFounders()
			}
			c.copyBeside(c.founders, c.later, old)
			c.isolate(c.isSecond)
			c.demandOneLease(20 * time.Second)
			c.writeThrough(5*time.Second, &epoch, c.nodes[west][0], c.later[0])
			equal(c.cluster, "that West holds a lease", holdsLease(c.nodes[west]), false)
		})
	}
}

// West's old disks have East at its former machines, which start on copies of their own. But West also reaches the East that writes.
func TestOldDisksKeepToTheEastThatStillWrites(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": twoSites, "a witness": manualFailover} {
		for _, late := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprint(name, ", reached after ", late), func(t *testing.T) {
				c := prepareSecondCluster(newCluster(t, configure), false)
				c.attend()
				c.must(east, put("acme", "x", "1", ""))
				c.start()
				c.demandOneLease(late)
				c.Blocked = func(from, to machine.Peer) bool {
					return from.Site == to.Site && isAt(c.later, from) != isAt(c.later, to)
				}
				for range 300 {
					c.Run(100 * time.Millisecond)
					equal(c.cluster, "that the East which writes holds a lease", holdsLease(c.later), true)
					equal(c.cluster, "that the copies hold one", holdsLease(c.founders), false)
				}
				equal(c.cluster, "that West holds one", holdsLease(c.nodes[west]), true)
				c.kill(east)
				c.nodes[east] = c.later
				c.converge()
				inForce := c.do(west, get("acme", "x", "")).GetError() == nil
				equal(c.cluster, "that the write which West had missed is in force or in the ledger", inForce || len(c.ledger(west)) == 1, true)
				c.epochOfAWrite(east, "acme")
			})
		}
	}
}

// West cannot tell this from TestAWestThatMissesTheWitnessDoesNotReviveAnEastThatItReplaced.
func TestAPowerLossWithoutTheWitnessEndsWithOrWithoutItsReturn(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"its return":      (*cluster).bootWitnessAgain,
		"a word for West": func(c *cluster) { c.must(west, vouch("region")) },
		"a word for East": func(c *cluster) { c.must(east, vouch("region")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.witness.Kill()
			disks := c.disks(west)
			c.kill(west)
			c.Run(5 * time.Second) // East's lease runs out
			c.restartWith(west, disks)
			c.Run(15 * time.Second)
			equal(c, "that West says why it waits", c.waitsFor(west, pb.WaitBothForgot), true)
			end(c)
			c.attend()
			c.converge()
			c.must(east, put("acme", "x", "1", ""))
		})
	}
}

// A survivor has a lease of its own, so no other founding can be writing in its name.
func TestASurvivorTakesARegionBackWithoutTheWitness(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	disks := c.disks(east)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.witness.Kill()
	c.restartWith(east, disks)
	c.converge()
	c.failBack("acme")
}

func TestAWordThatWasGivenBeforeTheOtherRegionStartedIsGivenAgain(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.witness.Kill()
	disks := c.disks(west)
	c.kill(west)
	c.Run(5 * time.Second)
	c.must(east, vouch("region"))
	c.Run(10 * time.Second)
	c.restartWith(west, disks)
	c.Run(15 * time.Second)
	equal(c, "that West says why it waits", c.waitsFor(west, pb.WaitBothForgot), true)
	c.must(east, vouch("region"))
	c.must(west, formerMachinesOff())
	c.converge()
	c.must(east, put("acme", "x", "1", ""))
}
