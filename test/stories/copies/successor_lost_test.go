package copies

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East's shards run all along, and their peers come back empty. Only East's directory knows that it had a successor.
func TestOriginalsListTheLossOfWhatTheirCopiesWrote(t *testing.T) {
	loseCopiesAndWest(t, func(*Cluster) {})
}

// Nothing that is left knows of the copies.
func TestOriginalsListTheLossThoughTheWitnessForgotTheirCopies(t *testing.T) {
	loseCopiesAndWest(t, func(c *Cluster) {
		c.Witness.Kill()
		c.BootWitnessAgain()
	})
}

// East has a lease again by the time that West comes back.
func TestOriginalsThatTookOverListTheLossOfWhatTheirCopiesWrote(t *testing.T) {
	loseCopiesAndWest(t, func(c *Cluster) {
		c.Witness.Kill()
		c.Run(5 * time.Second)
		c.Must(East, ConfirmWitnessStoppedToo(West))
		c.EpochOfAWrite(East, "acme")
		c.BootWitnessAgain()
	})
}

// An earlier loss seems to reach past the lapse, since the calendars were then a month ahead.
func TestAClearedLossThatIsDatedAheadHidesNoLaterOne(t *testing.T) {
	c := withALossClearedOn(t, RightCalendar.AddDate(0, 1, 0))
	loseTheCopiesAndWestOf(c, func(*Cluster) {})
}

// The directory dates the lapse a month early, and the shard's leader has the right calendar.
func TestAClearedLossHidesNoLapseThatIsDatedBehind(t *testing.T) {
	c := withALossClearedOn(t, RightCalendar)
	loseTheCopiesAndWestOf(c, func(c *Cluster) {
		for _, n := range c.Nodes[East][1:] {
			n.Machine.WallError -= 30 * 24 * time.Hour
		}
	})
}

// Each new leader judges the last lapse again, when the loss that stood for it is no longer open.
func TestALapseIsNotListedOnceTheLossThatCoveredItIsCleared(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	c.BlackOut(10*time.Second, East, West)
	c.Run(15 * time.Second)
	c.Recover()
	c.Converge()
	c.Must(West, ClearLosses(c.Losses(West)...))
	c.Run(time.Second)
	for _, region := range []pb.Region{East, West} {
		c.RestartInTurn(region)
	}
	c.Converge()
	Equal(c, "the open losses", c.Status(East).LossesOpen, 0)
}

// withALossClearedOn ends with every calendar right again.
func withALossClearedOn(t *testing.T, date time.Time) *Cluster {
	c := NewClusterWithATenantEach(t, ManualFailover)
	c.UseRightCalendar()
	c.Calendar = date
	c.RestartWith(East, c.Disks(East))
	c.EpochOfAWrite(East, "acme")
	c.Converge()
	c.Must(East, ClearLosses(c.Losses(East)...))
	c.UseRightCalendar()
	return c
}

func loseCopiesAndWest(t *testing.T, meanwhile func(*Cluster)) {
	loseTheCopiesAndWestOf(NewClusterWithATenantEach(t, ManualFailover), meanwhile)
}

func TestOneRecoverIsEnoughForOriginalsThatWereRetired(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	returnToTheOriginalsAndEmptyWest(c, func(*Cluster) {})
	c.Recover()
}

func returnToTheOriginalsAndEmptyWest(c *Cluster, meanwhile func(*Cluster)) {
	originals := slices.Clone(c.Nodes[East])
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, originals, new([]*Node))
	c.Recover()
	c.EpochOfAWrite(East, "acme")

	c.Kill(West)
	returnTo(c, originals)
	meanwhile(c)
	c.RestartWith(West, nil)
	c.Run(5 * time.Second)
}

func loseTheCopiesAndWestOf(c *Cluster, meanwhile func(*Cluster)) {
	returnToTheOriginalsAndEmptyWest(c, meanwhile)
	c.Recover()
	c.DemandEveryTenantWritable()

	isOfEast := func(loss *pb.Loss) bool {
		return !loss.Cleared && strings.HasPrefix(loss.Window.Log, "east") && slices.Contains(loss.Tenants, "acme")
	}
	Equal(c, "that a loss of East's writes is listed", slices.ContainsFunc(c.Losses(East), isOfEast), true)
}

// Each directory doubts its own lapse as it meets the other's new history. The shard has run all along.
func TestAShardListsTheLapsesOfBothRegions(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6))
	for _, region := range []pb.Region{East, West} {
		c.CopyDisksOf(region, Without(c.Nodes[region], c.Machines[region]))()
	}
	c.Run(10 * time.Second)
	c.Recover()
	c.EpochOfAWrite(East, c.TenantName)
	c.Converge()

	for _, region := range []pb.Region{East, West} {
		log := pb.LogName(region, c.Shard)
		isOfLog := func(loss *pb.Loss) bool { return loss.Window.Log == log }
		Equal(c.Cluster, "that a loss is listed for "+log, slices.ContainsFunc(c.Losses(region), isOfLog), true)
	}
}

// The directory dates the end of the lapse, and the shard's leader that of the loss which covers it.
func TestALapseIsNotListedLateBecauseASlowCalendarDatedTheLossThatCoveredIt(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6, ManualFailover))
	c.UseRightCalendar()
	c.BlackOut(10*time.Second, East, West)
	for _, n := range c.Machines[East] {
		n.Machine.WallError -= time.Hour
	}
	c.Run(15 * time.Second)
	c.Recover()
	c.Converge()
	listed := len(c.Losses(East))
	c.RestartInTurn(East)
	c.Converge()
	Equal(c.Cluster, "the losses", len(c.Losses(East)), listed)
}
