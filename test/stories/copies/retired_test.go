package copies

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// bootWitnessOn starts the witness on what a power loss would leave of a disk, and returns that.
func bootWitnessOn(c *Cluster, disk *memfs.FS) *memfs.FS {
	disk = disk.CrashClone(memfs.Crash{})
	c.Witness = c.Start("witness", c.Witness.Self().Peer, 0)
	if _, err := witness.Open(c.Witness, disk, "data"); err != nil {
		c.Fatal(err)
	}
	return disk
}

func giveTheWitnessADisk(c *Cluster) *memfs.FS {
	disk := bootWitnessOn(c, memfs.NewCrashable())
	c.AwaitWitness()
	return disk
}

// runElsewhereInACut has East write on copies of its disks, unknown to West, and leaves it stopped on its former
// machines. Those were not powered off, whatever the operator said.
func runElsewhereInACut(c *Cluster) (lost *pb.CommitResponse) {
	c.Cut()
	c.Crash(East)
	var former []Node
	for _, n := range c.Nodes[East] {
		former = append(former, Node{Disk: n.Synced(), Watermark: n.Watermark})
	}
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, "acme")
	lost = c.Must(East, Put("acme", "lost", "1", "")).GetCommit()
	c.Kill(East)
	for i, n := range c.Nodes[East] {
		n.Disk, n.Watermark = former[i].Disk, former[i].Watermark
	}
	return lost
}

func TestAWitnessThatRestartsStillRefusesARetiredHistory(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	disk := giveTheWitnessADisk(c)
	retired := c.Status(East).History
	lost := runElsewhereInACut(c)
	bootWitnessOn(c, disk)
	c.Heal()
	c.StartRegion(East)
	demandNoLease(c, 20*time.Second, c.Nodes[East])
	c.Recover() // A witness that has restarted cannot say that the successor holds no vote.
	Equal(c, "that the first write has a higher epoch", c.EpochOfAWrite(East, "acme") > lost.Epoch, true)
	c.DemandEveryTenantWritable()
	Equal(c, "that East has another history", c.Status(East).History != retired, true)
	Equal(c, "that a possible loss is listed", len(c.Losses(West)) > 0, true)
}

// West answers at once, and the witness half a second later.
func TestADirectoryThatRestartedWaitsForTheWitnessesAnswer(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	runElsewhereInACut(c)
	c.Heal()
	c.StartRegion(East)
	c.Witness.Pause()
	c.RunUntil(time.Minute, func() bool { return c.Nodes[East][0].Core.Vitals().Standing.RemoteDirectoryUp })
	demandNoLease(c, 500*time.Millisecond, c.Nodes[East])
	c.Witness.Resume()
	c.DemandEveryTenantWritable()
}

func TestTheWitnessGrantsNothingUntilItsListIsDurable(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	giveTheWitnessADisk(c)
	c.Cut()
	c.BlackOut(0, East)
	c.Run(10 * time.Second)
	c.Witness.HangDisk()
	c.Must(East, Vouch("region"))
	demandNoLease(c, 10*time.Second, c.Nodes[East])
	c.Witness.FreeDisk()
	c.EpochOfAWrite(East, "acme")
	c.Heal()
	c.DemandEveryTenantWritable()
}

func TestAnOldLostOrDamagedListStopsNobody(t *testing.T) {
	c := NewClusterWithATenantEach(t)
	Equal(c, "that the status tells of no file", c.Status(East).WitnessKeepsNoFile, true)
	old := giveTheWitnessADisk(c).CrashClone(memfs.Crash{})
	Equal(c, "that the status tells of no file", c.Status(East).WitnessKeepsNoFile, false)
	damaged := old.CrashClone(memfs.Crash{})
	Equal(c, "the error", durable.WriteFile(damaged, "data/histories", []byte{0xff, 0xff}), nil)
	c.BlackOut(0, East)
	c.DemandEveryTenantWritable()
	history := c.Status(East).History
	for _, disk := range []*memfs.FS{old, memfs.NewCrashable(), damaged} {
		bootWitnessOn(c, disk)
		c.AwaitWitness()
		c.Cut()
		c.Run(5 * time.Second)
		c.Must(East, Put("acme", "y", "1", ""))
		c.Heal()
		c.DemandEveryTenantWritable()
		Equal(c, "East's history", c.Status(East).History, history)
	}
}

func TestBetweenTwoSitesAReturnToFormerMachinesListsALoss(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	runElsewhereInACut(c)
	written := c.Today().UnixMilli()
	c.Heal()
	c.StartRegion(East)
	c.DemandEveryTenantWritable()
	losses := c.Losses(West)
	Equal(c, "the possible losses", len(losses), c.Config.Shards)
	window := losses[0].Window
	Equal(c, "that the window has the lost write", window.FromUnixMs < written && written <= window.ToUnixMs, true)
}

func TestOnlyALongRestartThatNoWitnessKnowsOfListsALoss(t *testing.T) {
	t.Parallel()
	const long = 20 * time.Second
	allWereDown := func(config *core.Config) { config.AllWereDown = true }
	reboot := func(c *Cluster, disk *memfs.FS) { bootWitnessOn(c, disk) }
	for name, story := range map[string]struct {
		configure func(*core.Config)
		down      time.Duration
		meanwhile func(c *Cluster, witnessDisk *memfs.FS)
		listed    bool
	}{
		"a short one between two sites": {TwoSites, 0, nil, false},
		"a long one between two sites":  {TwoSites, long, nil, true},

		"the witness has run on":   {WithWitness, long, func(*Cluster, *memfs.FS) {}, false},
		"all are known to be down": {allWereDown, long, reboot, false},
		"the witness has its file": {WithWitness, long, reboot, true},
		"it has lost that":         {WithWitness, long, func(c *Cluster, _ *memfs.FS) { c.BootWitnessAgain() }, true},
		"it is dead":               {WithWitness, long, func(c *Cluster, _ *memfs.FS) { c.Witness.Kill() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, story.configure)
			c.UseRightCalendar()
			var disk *memfs.FS
			if c.Witness != nil {
				disk = giveTheWitnessADisk(c)
			}
			kept := datedWriteOfEast(c)
			c.Run(10 * time.Second)
			c.StopFor(story.down, c.Crash, East, West)
			if c.Witness != nil {
				story.meanwhile(c, disk)
			}
			c.DemandEveryTenantWritable()
			Equal(c, "that a possible loss is listed", len(c.Losses(East)) > 0, story.listed)
			Equal(c, "that a write from before the stop is in doubt", kept.isInAnyWindow(c), false)
		})
	}
}
