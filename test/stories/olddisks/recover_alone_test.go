package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func withAndWithoutAWitness(t *testing.T, story func(c *Cluster)) {
	for name, sites := range map[string]func(*core.Config){"a witness": ManualFailover, "two sites": TwoSites} {
		t.Run(name, func(t *testing.T) { story(NewCluster(t, sites)) })
	}
}

// Bug 708.
func TestNoWordLetsAnEmptyRegionServeInACut(t *testing.T) {
	for name, contact := range map[string]time.Duration{"it never heard East": 0, "it heard East": time.Second} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutAWitness(t, func(c *Cluster) {
				c.Create("shop", West)
				c.Must(West, InBoth("shop", "a"))
				c.RestartWith(West, nil)
				c.Run(contact)
				c.Cut()
				c.Run(10 * time.Second)
				c.Expect(pb.Code_CODE_CONFLICT, West, Vouch("region"))
				c.Do(West, Vouch("disks"))
				c.Expect(pb.Code_CODE_CONFLICT, West, c.Dated(ConfirmWitnessStoppedToo(East)))
				Equal(c, "that West says why it waits", c.WaitsFor(West, pb.WaitNotFounded), true)

				c.Recover()
				c.Must(East, Put("shop", "b", "1", ""))
				c.Expect(pb.Code_CODE_FENCED, West, Get("shop", "a", ""))
				c.Heal()
				c.Converge()
				c.Must(West, Get("shop", "a", ""))
			})
		})
	}
}

// Bug 758.
func TestRecoverTakesOverAfterADrainThatTheWitnessMissed(t *testing.T) {
	c := NewClusterOf(t, 6)
	c.Create("shop", West)
	c.Witness.Kill()
	c.DrainFounders()
	c.Kill(West)
	c.Run(10 * time.Second)
	c.Expect(pb.Code_CODE_CONFLICT, East, c.Dated(ConfirmWitnessStoppedToo(West)))
	c.Recover()
	c.Must(East, Put("shop", "a", "1", ""))
}

// The directory's leader stays, and still has the witness's last answer (bug 921).
func TestAnOldAnswerOfTheWitnessDoesNotUndoAWord(t *testing.T) {
	c := NewClusterOf(t, 5)
	c.Create("shop", West)
	c.Witness.Kill()
	for _, n := range slices.DeleteFunc(slices.Clone(c.Nodes[East][:3]), LeadsDirectory) {
		drain := &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	}
	c.Run(20 * time.Second)
	c.Kill(West)
	c.Recover()
	c.Must(East, Put("shop", "a", "1", ""))
}

// Bug 759.
func TestRecoverEndsForARegionThatIsAloneAtNewAddresses(t *testing.T) {
	withAndWithoutAWitness(t, func(c *Cluster) {
		c.Create("shop", West)
		west := c.Disks(West)
		c.Kill(West)
		c.ReaddressFounders()
		c.RestartWith(East, c.Disks(East))
		_, err := c.RunRecover(0)
		Equal(c, "the command's error", err, nil)
		c.Must(East, Put("shop", "a", "1", ""))

		c.RestartWith(West, west)
		c.Converge()
		c.Must(West, Get("shop", "a", ""))
	})
}

// Bug 761.
func TestRecoverGivesNoWordToADeposedRegionThatIsCutOff(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	east := c.Disks(East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Cut()
	c.RestartWith(East, east)
	c.Run(10 * time.Second)
	assumed, err := c.RunRecover(0)
	Equal(c, "the command's error", err, nil)
	Equal(c, "the number of its assumptions", len(assumed), 0)
}
