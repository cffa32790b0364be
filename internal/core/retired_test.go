package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// bootWitnessOn starts the witness on what a power loss would leave of a disk, and returns that.
func (c *cluster) bootWitnessOn(disk *memfs.FS) *memfs.FS {
	disk = disk.CrashClone(memfs.Crash{})
	c.witness = c.Start("witness", c.witness.Self().Peer, 0)
	if _, err := witness.Open(c.witness, disk, "data"); err != nil {
		c.Fatal(err)
	}
	return disk
}

func (c *cluster) awaitWitness() {
	c.Helper()
	c.Run(3 * time.Second)
	c.eventually("the witness is up", func() bool {
		return c.status(east).Witness == "up" && c.status(west).Witness == "up"
	})
}

func (c *cluster) giveTheWitnessADisk() *memfs.FS {
	disk := c.bootWitnessOn(memfs.NewCrashable())
	c.awaitWitness()
	return disk
}

// runElsewhereInACut has East write on copies of its disks, unknown to West, and leaves it stopped on its former
// machines. Those were not powered off, whatever the operator said.
func (c *cluster) runElsewhereInACut() (lost *pb.CommitResponse) {
	c.cut()
	c.crash(east)
	var former []node
	for _, n := range c.nodes[east] {
		former = append(former, node{disk: n.synced(), watermark: n.watermark})
	}
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, "acme")
	lost = c.must(east, put("acme", "lost", "1", "")).GetCommit()
	c.kill(east)
	for i, n := range c.nodes[east] {
		n.disk, n.watermark = former[i].disk, former[i].watermark
	}
	return lost
}

func TestAWitnessThatRestartsStillRefusesARetiredHistory(t *testing.T) {
	c := newClusterWithATenantEach(t, manualFailover)
	disk := c.giveTheWitnessADisk()
	retired := c.status(east).History
	lost := c.runElsewhereInACut()
	c.bootWitnessOn(disk)
	c.heal()
	c.start(east)
	c.demandNoLease(20*time.Second, c.nodes[east])
	c.recover() // A witness that has restarted cannot say that the successor holds no vote.
	equal(c, "that the first write has a higher epoch", c.epochOfAWrite(east, "acme") > lost.Epoch, true)
	c.demandEveryTenantWritable()
	equal(c, "that East has another history", c.status(east).History != retired, true)
	equal(c, "that a possible loss is listed", len(c.losses(west)) > 0, true)
}

// West answers at once, and the witness half a second later.
func TestADirectoryThatRestartedWaitsForTheWitnessesAnswer(t *testing.T) {
	c := newClusterWithATenantEach(t, manualFailover)
	c.runElsewhereInACut()
	c.heal()
	c.start(east)
	c.witness.Pause()
	c.RunUntil(time.Minute, func() bool { return c.nodes[east][0].core.Vitals().Standing.RemoteDirectoryUp })
	c.demandNoLease(500*time.Millisecond, c.nodes[east])
	c.witness.Resume()
	c.demandEveryTenantWritable()
}

func TestTheWitnessGrantsNothingUntilItsListIsDurable(t *testing.T) {
	c := newClusterWithATenantEach(t, manualFailover)
	c.giveTheWitnessADisk()
	c.cut()
	c.blackOut(0, east)
	c.Run(10 * time.Second)
	c.witness.HangDisk()
	c.must(east, vouch("region"))
	c.demandNoLease(10*time.Second, c.nodes[east])
	c.witness.FreeDisk()
	c.epochOfAWrite(east, "acme")
	c.heal()
	c.demandEveryTenantWritable()
}

func TestAnOldLostOrDamagedListStopsNobody(t *testing.T) {
	c := newClusterWithATenantEach(t)
	equal(c, "that the status tells of no file", c.status(east).WitnessKeepsNoFile, true)
	old := c.giveTheWitnessADisk().CrashClone(memfs.Crash{})
	equal(c, "that the status tells of no file", c.status(east).WitnessKeepsNoFile, false)
	damaged := old.CrashClone(memfs.Crash{})
	equal(c, "the error", durable.WriteFile(damaged, "data/histories", []byte{0xff, 0xff}), nil)
	c.blackOut(0, east)
	c.demandEveryTenantWritable()
	history := c.status(east).History
	for _, disk := range []*memfs.FS{old, memfs.NewCrashable(), damaged} {
		c.bootWitnessOn(disk)
		c.awaitWitness()
		c.cut()
		c.Run(5 * time.Second)
		c.must(east, put("acme", "y", "1", ""))
		c.heal()
		c.demandEveryTenantWritable()
		equal(c, "East's history", c.status(east).History, history)
	}
}

func TestBetweenTwoSitesAReturnToFormerMachinesListsALoss(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	c.runElsewhereInACut()
	written := c.today().UnixMilli()
	c.heal()
	c.start(east)
	c.demandEveryTenantWritable()
	losses := c.losses(west)
	equal(c, "the possible losses", len(losses), c.config.Shards)
	window := losses[0].Window
	equal(c, "that the window has the lost write", window.FromUnixMs < written && written <= window.ToUnixMs, true)
}

func TestOnlyALongRestartThatNoWitnessKnowsOfListsALoss(t *testing.T) {
	t.Parallel()
	const long = 20 * time.Second
	for name, story := range map[string]struct {
		configure func(*core.Config)
		down      time.Duration
		meanwhile func(c *cluster, witnessDisk *memfs.FS)
		listed    bool
	}{
		"a short one between two sites": {twoSites, 0, nil, false},
		"a long one between two sites":  {twoSites, long, nil, true},

		"the witness has its file": {withWitness, long, func(c *cluster, disk *memfs.FS) { c.bootWitnessOn(disk) }, false},
		"it has lost that":         {withWitness, long, func(c *cluster, _ *memfs.FS) { c.bootWitnessAgain() }, true},
		"it is dead":               {withWitness, long, func(c *cluster, _ *memfs.FS) { c.witness.Kill() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithATenantEach(t, story.configure)
			var disk *memfs.FS
			if c.witness != nil {
				disk = c.giveTheWitnessADisk()
			}
			c.stopFor(story.down, c.crash, east, west)
			if c.witness != nil {
				story.meanwhile(c, disk)
			}
			c.demandEveryTenantWritable()
			equal(c, "that a possible loss is listed", len(c.losses(east)) > 0, story.listed)
		})
	}
}
