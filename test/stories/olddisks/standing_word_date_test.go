package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Bug 1060: under `vouch-after`, two regions that had both forgotten raised their epochs with no date.

// forgetARecovery has both regions write after a recovery, and then restarts everything on disks from before it.
func forgetARecovery(t *testing.T) (c *Cluster, forgotten uint64) {
	c = NewClusterWithATenantEach(t, StandingWord)
	c.UseRightCalendar()
	east, west := c.Disks(East), c.Disks(West)
	for range 2 {
		c.BlackOut(10*time.Second, East, West)
		forgotten = c.EpochOfAWrite(East, "acme")
		c.Converge()
	}
	c.RestartWith(East, east)
	c.RestartWith(West, west)
	c.BootWitnessAgain()
	return c, forgotten
}

func dateNodes(nodes []*Node, began time.Time) {
	for _, n := range nodes {
		n.Machine.SetCalendar(began)
	}
}

func TestEpochsRiseWhenBothRegionsAreRestoredDespiteTheStandingWord(t *testing.T) {
	c, forgotten := forgetARecovery(t)
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > forgotten, true)
	Equal(c, "that the operator is told the date", c.HasAlarm(East, "recovered on a word dated 2027-01-01"), true)
}

func TestTheStandingWordDoesNotHideAForgottenTakeoverBetweenTwoSites(t *testing.T) {
	c := NewCluster(t, TwoSites, StandingWord)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Converge()
	old := c.Disks(West)
	c.Kill(East)
	forgotten := c.TakeOverOnADate(West, RightCalendar, nil)
	c.RestartWith(West, old)
	c.StartRegion(East)
	c.Recover()
	c.Converge()
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > forgotten["acme"], true)
}

func TestTheStandingWordWaitsForADateUnlessTheCalendarsAgree(t *testing.T) {
	behind, ahead := RightCalendar.Add(-time.Minute), RightCalendar.Add(time.Minute)
	for name, upset := range map[string]func(*Cluster){
		"the regions' are behind": func(c *Cluster) { dateNodes(c.EveryNode(), behind) },
		"West's are ahead":        func(c *Cluster) { dateNodes(c.Nodes[West], ahead) },
		"all were reset": func(c *Cluster) {
			dateNodes(c.EveryNode(), NewYear(2000))
			c.Witness.SetCalendar(NewYear(2000))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, forgotten := forgetARecovery(t)
			upset(c)
			c.Run(2 * time.Minute)
			c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "x", "1", ""))
			Equal(c, "that the wait is listed", c.WaitsFor(East, pb.WaitBothForgot), true)
			c.Recover()
			Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > forgotten, true)
		})
	}
}

func TestTheStandingWordWaitsWhileTheCalendarsAreBehindTheDisks(t *testing.T) {
	c, _ := forgetARecovery(t)
	before := c.EpochOfAWrite(East, "acme")
	c.Converge()
	c.Calendar = NewYear(2026)
	c.BlackOut(10*time.Second, East, West)
	c.BootWitnessAgain()
	c.Run(time.Minute)
	Equal(c, "that the wait is listed", c.WaitsFor(East, pb.WaitBothForgot), true)
	c.UseRightCalendar()
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > before, true)
}

// If it did, a recovery on the right date could not pass it.
func TestACalendarThatIsALittleAheadUsesNoGenerationBeforeItsTime(t *testing.T) {
	c, _ := forgetARecovery(t)
	c.Witness.SetCalendar(RightCalendar.Add(25 * time.Second))
	used := c.EpochOfAWrite(East, "acme") / generation.Step
	Equal(c, "that the true date has reached it", used <= generation.OfDate(c.Today().UnixMilli()), true)
}
