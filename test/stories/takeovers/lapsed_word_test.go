package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const repeatTheWord = "cannot tell that the word for this one is later"

// movedAndVouchedFor has East move during a cut, lose power, and go on by a word. It has not been replaced, so the word stays true.
func movedAndVouchedFor(c *Cluster) *Cluster {
	c.Create("acme", East)
	c.Cut()
	c.ReaddressFounders()
	c.LosePowerAndBeVouchedFor()
	return c
}

func TestARestartOfTheWitnessStopsNobodyBesideAVouchedEastThatMoved(t *testing.T) {
	c := movedAndVouchedFor(NewCluster(t, ManualFailover))
	Equal(c, "that West has a lease at first", HoldsLease(c.Nodes[West]), true)
	c.Witness.Kill()
	c.BootWitnessAgain()
	c.Run(30 * time.Second)
	Equal(c, "that West holds a lease", HoldsLease(c.Nodes[West]), true)
	Equal(c, "that East holds a lease", HoldsLease(c.Nodes[East]), true)
}

// West's reckoning of the word's date falls behind as the word ages.
func TestAVouchDoesNotLapseInALongCut(t *testing.T) {
	c := movedAndVouchedFor(NewCluster(t, ManualFailover))
	c.Run(20 * c.Now())
	c.Must(East, Put("acme", "x", "1", ""))
	c.Heal()
	c.Run(30 * time.Second)
	Equal(c, "that East holds a lease after the cut", HoldsLease(c.Nodes[East]), true)
}

// No node of East can date the word afterwards, and none of West its own choice.
func TestAVouchOutlastsTheProcessesOfBothRegions(t *testing.T) {
	c := movedAndVouchedFor(NewCluster(t, ManualFailover))
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			n.Crash()
		}
		for _, n := range c.Nodes[region] {
			c.StartNode(region, n, n.Disk)
		}
		c.Run(15 * time.Second)
	}
	c.Heal()
	c.Converge()
	c.Must(East, Put("acme", "x", "1", ""))
}

// With no witness, nobody has dated the word while it was fresh.
func TestAVouchThatHasLapsedBetweenTwoSitesIsAskedForAgain(t *testing.T) {
	c := movedAndVouchedFor(NewCluster(t, TwoSites))
	c.Run(20 * c.Now())
	c.Heal()
	c.Run(30 * time.Second)
	Equal(c, "that East holds a lease", HoldsLease(c.Nodes[East]), false)
	Equal(c, "that West holds a lease", HoldsLease(c.Nodes[West]), true)
	Equal(c, "that East asks for the word", c.HasAlarm(East, repeatTheWord), true)
	c.Must(East, Vouch("region"))
	c.Converge()
	c.Must(East, Put("acme", "x", "1", ""))
}

// West's disks may now lack a successor of East's, and the new witness cannot tell that East's word came before or after that.
func TestAVouchThatARestartedWitnessCannotDateIsAskedForAgain(t *testing.T) {
	c := movedAndVouchedFor(NewCluster(t, ManualFailover))
	c.RestartWith(West, c.Disks(West))
	c.Run(10 * time.Second)
	c.Must(West, Vouch("region"))
	c.Run(10 * time.Second)
	c.Witness.Kill()
	c.BootWitnessAgain()
	c.Run(30 * time.Second)
	Equal(c, "that East holds a lease", HoldsLease(c.Nodes[East]), false)
	Equal(c, "that East asks for the word", c.HasAlarm(East, repeatTheWord), true)
	c.Must(East, Vouch("region"))
	c.Run(10 * time.Second)
	Equal(c, "that East holds a lease after it", HoldsLease(c.Nodes[East]), true)
	Equal(c, "that West holds a lease after it", HoldsLease(c.Nodes[West]), true)
}

// The witness had found the word later than West's choice. West has made another since, which a new boot reads.
func TestARestartedWitnessServesNoReplacedEastOnAWordThatOnceCounted(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	founders, later := c.ReaddressFounders()
	c.LosePowerAndBeVouchedFor()
	c.FoundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.AwaitOwner("acme", West)
	c.Converge()
	c.Witness.Kill()
	c.BootWitnessAgain()
	c.Run(10 * time.Second)
	c.LeaveWithTheWitness(later)
	SecondCluster{Cluster: c, Founders: founders, Later: later}.DemandOneLease(30 * time.Second)
}
