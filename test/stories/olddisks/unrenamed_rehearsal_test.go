package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// Nobody has written since the copy, so the rehearsal's disks lack nothing that West has.
func TestTheWritesOfARehearsalComeIntoForceOnlyIfItsSideIsChosen(t *testing.T) {
	for name, story := range map[string]struct {
		keep              pb.Region
		westRestarts      bool
		westRestartsFirst bool
	}{
		"West is kept":                   {keep: West},
		"West is kept after a restart":   {keep: West, westRestarts: true},
		"West restarts before they meet": {keep: West, westRestartsFirst: true},
		"East is kept after that":        {keep: East, westRestartsFirst: true},
		"East is kept":                   {keep: East},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.RestartWith(East, c.Rehearse(func(*Cluster) {}))
			if story.westRestartsFirst {
				c.RestartWith(West, c.Disks(West))
			}
			c.Attend()
			c.Run(30 * time.Second)
			Equal(c, "that the rehearsal's write is in force", c.InForce(West, "zenith", "rehearsed"), false)
			if story.westRestarts {
				c.RestartWith(West, c.Disks(West))
				c.Run(30 * time.Second)
			}
			Equal(c, "that a choice is asked for", c.WaitsFor(East, pb.WaitForked), true)
			c.RecoverKeeping(story.keep)
			c.DemandEveryTenantWritable()
			Equal(c, "that it is in force afterwards", c.InForce(West, "zenith", "rehearsed"), story.keep == East)
			Equal(c, "that it is in the ledger", len(c.ItemsFor("rehearsed")) == 1, story.keep == West)
		})
	}
}

// West's vouch is true, but to the shard it is as one that was given for old disks.
func TestTheWritesOfARehearsalDoNotComeIntoForceAfterAVouch(t *testing.T) {
	c := NewCluster(t, TwoSites)
	copies := c.Rehearse(func(*Cluster) {})
	c.Kill(East)
	c.RestartWith(West, c.Disks(West))
	c.Run(10 * time.Second)
	c.Must(West, Vouch("region"))
	c.Run(10 * time.Second)
	c.RestartWith(East, copies)
	c.Attend()
	c.Run(40 * time.Second)
	Equal(c, "that the rehearsal's write is in force", c.InForce(West, "zenith", "rehearsed"), false)
}

func TestTheWritesOfARehearsalThatTookOverDoNotComeIntoForce(t *testing.T) {
	knownissue.Expect(t, 743, "that the rehearsal's write is in force is true")
	c := NewCluster(t, TwoSites)
	c.UseRightCalendar()
	c.Create("zenith", West)
	c.Converge()
	rehearsal := c.Elsewhere(map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)})
	rehearsal.Kill(West)
	rehearsal.RestartWith(East, c.Disks(East))
	rehearsal.Recover()
	rehearsal.Insist(East, Put("zenith", "rehearsed", "1", ""), "")
	rehearsal.Kill(East)
	c.Run(rehearsal.Now() - c.Now())

	c.Kill(East)
	c.RestartWith(West, c.Disks(West))
	c.RestartWith(East, rehearsal.Disks(East))
	c.Attend()
	c.Run(time.Minute)
	Equal(c, "that the rehearsal's write is in force", c.InForce(West, "zenith", "rehearsed"), false)
}
