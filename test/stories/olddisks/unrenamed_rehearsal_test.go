package olddisks

import (
	"errors"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/operate/recovery"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

const rehearsalInForce = "that the rehearsal's write is in force"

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
			Equal(c, rehearsalInForce, c.InForce(West, "zenith", "rehearsed"), false)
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
	Equal(c, rehearsalInForce, c.InForce(West, "zenith", "rehearsed"), false)
}

// rehearseEastAlone recovers copies of East's disks on a network of their own, where they take over and write.
func rehearseEastAlone(c *Cluster) []*memfs.FS {
	c.UseRightCalendar()
	c.Create("acme", East)
	c.Create("zenith", West)
	c.Converge()
	rehearsal := c.Elsewhere(map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)})
	rehearsal.Kill(West)
	if c.Witness != nil {
		rehearsal.Witness.Kill()
	}
	rehearsal.RestartWith(East, c.Disks(East))
	rehearsal.Recover()
	rehearsal.Insist(East, Put("zenith", "rehearsed", "1", ""), "")
	rehearsal.Kill(East)
	c.Run(rehearsal.Now() - c.Now())
	return rehearsal.Disks(East)
}

func TestTheWritesOfARehearsalThatTookOverDoNotComeIntoForce(t *testing.T) {
	losePower := func(c *Cluster) { c.RestartWith(West, c.Disks(West)) }
	restart := func(c *Cluster) { c.RestartProcessesOfWest(c.Nodes[West]...) }
	runOn := func(*Cluster) {}
	takeOver := func(c *Cluster) { c.AwaitOwner("acme", West) }
	witnessed := func(*core.Config) {}
	for name, story := range map[string]struct {
		sites func(*core.Config)
		west  func(*Cluster)
		keep  pb.Region
		quiet bool
	}{
		"West loses power":                {sites: TwoSites, west: losePower, keep: West},
		"nobody has written meanwhile":    {sites: TwoSites, west: losePower, keep: West, quiet: true},
		"West's processes restart":        {sites: TwoSites, west: restart, keep: West},
		"West runs on":                    {sites: TwoSites, west: runOn, keep: West},
		"there is a witness":              {sites: witnessed, west: losePower, keep: West},
		"West has taken over too":         {sites: witnessed, west: takeOver, keep: West},
		"East is kept":                    {sites: TwoSites, west: losePower, keep: East, quiet: true},
		"East is kept while West runs on": {sites: witnessed, west: runOn, keep: East},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, story.sites)
			copies := rehearseEastAlone(c)
			if !story.quiet {
				c.Must(West, InBoth("zenith", "real"))
			}
			c.Kill(East)
			story.west(c)
			c.RestartWith(East, copies)
			c.Attend()
			c.Run(time.Minute)
			Equal(c, rehearsalInForce, c.InForce(West, "zenith", "rehearsed"), false)
			Equal(c, "that the survivor is advised", c.HasAlarm(East, "Keep east, unless"), true)
			_, err := c.RunRecover(story.keep)
			Equal(c, "how the command ends", err, nil)
			c.DemandEveryTenantWritable()
			c.Converge()
			wantInForceElseFiled(c, "rehearsed", story.keep == East)
			if !story.quiet {
				wantInForceElseFiled(c, "real", story.keep == West)
			}
		})
	}
}

func wantInForceElseFiled(c *Cluster, key string, inForce bool) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "that the write "+key+" is in force", c.InForce(region, "zenith", key), inForce)
	}
	Equal(c, "that the write "+key+" is in the ledger", len(c.ItemsFor(key)) == 1, !inForce)
}

// No fork shows until the first words have let the shards meet.
func TestOneRunKeepsTheRealSideAfterARehearsal(t *testing.T) {
	for name, rehearse := range map[string]func(*Cluster) []*memfs.FS{
		"of both regions": func(c *Cluster) []*memfs.FS { return c.Rehearse(func(*Cluster) {}) },
		"of East":         rehearseEastAlone,
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.RestartWith(East, rehearse(c))
			c.RestartWith(West, c.Disks(West))
			_, err := c.RunRecover(West)
			Equal(c, "how the command ends", err, nil)
			c.Converge()
			wantInForceElseFiled(c, "rehearsed", false)
		})
	}
}

// East took over while it was current, so there is no fork. To go on would undo a write of the side that was to stay.
func TestAChoiceIsRefusedWhereNothingHasForked(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("zenith", West)
	c.Converge()
	c.Cut()
	c.Must(West, Put("zenith", "stranded", "1", ""))
	c.Kill(West)
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner("zenith", East)
	c.Heal()
	c.RestartWith(East, c.Disks(East))
	c.RestartWith(West, c.Disks(West))
	_, err := c.RunRecover(West)
	Equal(c, "that the choice is refused", errors.Is(err, recovery.ErrNothingToKeep), true)
	Equal(c, "that West's shards still wait", c.WaitsFor(West, pb.WaitBothForgot), true)

	c.Recover()
	_, err = c.RunRecover(West)
	Equal(c, "that it is refused afterwards", errors.Is(err, recovery.ErrNothingToKeep), true)
}

// Step for step, this is also a real recovery, after which West is put back on its former disks. That needs nobody.
func TestARehearsalThatStaysUpDoesNotPrevailOverARegionThatLostPower(t *testing.T) {
	knownissue.Stands(t, 743, rehearsalInForce+" is true")
	c := NewClusterWithATenantEach(t)
	c.Converge()
	east, west := c.Disks(East), c.Disks(West)
	c.Must(West, InBoth("zenith", "real"))
	realWest := c.Disks(West)
	c.RestartWith(East, east)
	c.RestartWith(West, west)
	c.Recover()
	c.Insist(West, InBoth("zenith", "rehearsed"), "")

	c.RestartWith(West, realWest)
	c.Run(time.Minute)
	Equal(c, rehearsalInForce, c.InForce(West, "zenith", "rehearsed"), false)
}

// Step for step, this is also a region that loses power twice in a cut. Both regions' writes must then stay.
func TestTheWritesOfARehearsalThatWentOnByAVouchDoNotComeIntoForce(t *testing.T) {
	knownissue.Stands(t, 743, rehearsalInForce+" is true")
	c := NewClusterWithATenantEach(t, TwoSites)
	c.Converge()
	c.Cut()
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	word := FormerMachinesOff()
	word.GetVouch().For = "region"
	c.Must(East, word)
	c.Eventually("east goes on", func() bool { return c.Status(East).State == "serving" })
	c.Insist(East, Put("acme", "rehearsed", "1", ""), "")
	c.Must(West, Put("zenith", "real", "1", ""))

	c.RestartWith(East, c.Disks(East))
	c.Heal()
	c.Recover()
	c.Converge()
	Equal(c, "that the real write is in force", c.InForce(East, "zenith", "real"), true)
	Equal(c, rehearsalInForce, c.InForce(West, "acme", "rehearsed"), false)
}
