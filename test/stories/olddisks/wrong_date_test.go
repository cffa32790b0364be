package olddisks

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A date that is too early lets epochs fall only while every disk that knew better is lost, and no date has been right.

// takeOverInTheWrongYear leaves the operator's calendar wrong, so that no later word mends the epochs by chance.
func takeOverInTheWrongYear(c *Cluster, survivor pb.Region) {
	c.StoppedDate = NewYear(2026)
	c.TakeOverWithTheDisksThatAreLeft(survivor)
	c.DemandHigherEpochs(survivor, nil)
}

func TestARegionThatRemembersMendsAWrongDate(t *testing.T) {
	for name, away := range map[string]struct {
		leave, comeBack func(*Cluster, pb.Region)
		keep            pb.Region // zero where nothing forks
	}{
		"it lost power":         {(*Cluster).Kill, (*Cluster).StartRegion, West},
		"its processes stopped": {(*Cluster).Crash, (*Cluster).StartRegion, West},
		"it was frozen":         {(*Cluster).Freeze, (*Cluster).Thaw, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			old := c.Disks(West)
			c.BlackOut(time.Second, East, West)
			c.Recover()
			c.Converge()
			known := map[string]uint64{"acme": c.EpochOfAWrite(East, "acme"), "bolt": c.EpochOfAWrite(West, "bolt")}
			away.leave(c, East)
			c.RestartWith(West, old)
			takeOverInTheWrongYear(c, West)

			away.comeBack(c, East)
			c.Run(30 * time.Second)
			c.RecoverKeeping(away.keep)
			c.Converge()
			demandOwnersAbove(c, known)
		})
	}
}

func demandOwnersAbove(c *Cluster, epochs map[string]uint64) {
	c.Helper()
	for _, tenant := range []string{"acme", "bolt"} {
		epoch := c.EpochOfAWrite(c.Tenant(West, tenant).Owner, tenant)
		Equal(c, "that the epoch of "+tenant+" has risen", epoch > epochs[tenant], true)
	}
}

func TestWhatMendsAWrongDateThatTheOtherRegionCannot(t *testing.T) {
	for _, how := range []string{"the lost disks are found", "a later recovery has the right date"} {
		t.Run(how, func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			old := c.Disks(West)
			c.Kill(East)
			forgotten := c.TakeOverOnADate(West, RightCalendar, nil)
			lost := c.Disks(West)
			c.RestartWith(West, old)
			takeOverInTheWrongYear(c, West)
			c.StartRegion(East)
			c.Converge()

			if how == "the lost disks are found" {
				c.RestartWith(West, lost)
			} else {
				c.StoppedDate = time.Time{}
				c.BlackOut(time.Second, East, West)
			}
			c.Run(30 * time.Second)
			c.Recover()
			c.Converge()
			demandOwnersAbove(c, forgotten)
		})
	}
}
