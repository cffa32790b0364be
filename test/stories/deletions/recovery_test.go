package deletions

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func wantCounted(c *Cluster, tenant string, writes int) {
	c.Helper()
	for _, region := range regions {
		Equal(c, region.Name()+"'s count of the writes that went", audited(c, region, tenant), writes)
	}
}

func wantEmptyLedger(c *Cluster) {
	c.Helper()
	for _, region := range regions {
		status := c.Status(region)
		Equal(c, "the open items", status.StrandedOpen+status.CreationsOpen, 0)
		Equal(c, "the items", len(c.Ledger(region)), 0)
	}
}

func firstOperation(c *Cluster, region pb.Region) *pb.Operation {
	list := &pb.Request{Body: &pb.Request_ListOperations{ListOperations: &pb.ListOperationsRequest{}}}
	newestFirst := c.Poll(region, list, func(r *pb.Response) bool { return r.GetError() == nil }).GetListOperations().Items
	deletions := slices.DeleteFunc(newestFirst, func(o *pb.Operation) bool { return o.Kind != "delete" })
	return deletions[len(deletions)-1]
}

func awaitCleanFiles(c *Cluster) {
	c.Helper()
	c.Eventually("no file has the secret", func() bool { return !c.OnAnyDisk(secret) })
}

func TestARegionThatReturnsStaleBringsNothingBack(t *testing.T) {
	for name, meanwhile := range map[string]func(*Cluster){
		"by a rejoin":  func(*Cluster) {},
		"by a re-seed": func(c *Cluster) { c.Overspend(West, "acme2") },
	} {
		t.Run(name, func(t *testing.T) {
			c := withAcme(t, TinyBudget)
			c.ShareDictionary(secret)
			c.Strand("acme", secretPut("acme", "1"), Put("acme", "2", Shaped(secret, 2), ""), PutManyShaped("acme", secret+"2"))
			o := c.Begin(West, deletion("acme", ""))
			c.Run(time.Second)
			c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, West, Get("acme", "a", ""))
			meanwhile(c)
			Equal(c, "the state", c.Must(West, GetOperation(o.Id)).GetOperation().State, "running")
			c.Heal()
			c.StartRegion(East)
			c.Ended(West, o, "done")
			wantCounted(c, "acme", 3)
			c.Converge()
			wantGone(c)
			wantEmptyLedger(c)
			awaitPurge(c, o)
		})
	}
}

func TestAStrandedDeletionIsMadeAgain(t *testing.T) {
	c := withAcme(t)
	c.Strand("acme", secretPut("acme", "stranded"), deletion("acme", ""))
	c.Must(West, secretPut("acme", "meanwhile"))
	c.Heal()
	c.StartRegion(East)
	o := c.Ended(East, firstOperation(c, East), "done")
	c.Converge()
	wantGone(c)
	wantCounted(c, "acme", 1)
	awaitPurge(c, o)
}

func TestATenantWhoseCreationAndDeletionAreBothStrandedStaysDeleted(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		deleteAcme(c, West)
		c.Strand("acm", Creation("shop", East), PutManyShaped("shop", secret), secretPut("shop", "1"), deletion("shop", ""))
		c.Heal()
		c.StartRegion(East)
		o := c.Ended(East, firstOperation(c, East), "done")
		wantEmptyLedger(c)
		wantNoRouteToTheSecret(c)
		wantCounted(c, "shop", 2)
		awaitPurge(c, o)
	})
}

func TestADeletionSparesTheStrandedWritesOfAnotherTenantOfTheName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		deleteAcme(c, West)
		c.Strand("acm", CreationUnder("first", "shop", East), PutManyShaped("shop", "other"))
		c.Must(West, CreationUnder("second", "shop", West))
		c.Must(West, PutManyShaped("shop", secret))
		c.BringBack(East)
		awaitPurge(c, c.Ended(West, c.Begin(West, deletion("shop", "")), "done"))
		wantCounted(c, "shop", 0)
		c.RestartInTurn(West) // so that no dictionary is left in memory
		Equal(c, "the replays that are refused", c.ReplayAll(West), "")
		c.Converge()
		c.ReadsTenant("shop", "other1", Shaped("other", 1))
	})
}

// deleteBesideOldDisks returns disks that each have the deleted tenant, and writes to it that nobody else has.
func deleteBesideOldDisks(c *Cluster) []*memfs.FS {
	c.Attend()
	disks := c.LoseInBothRegions(func() {
		c.Must(East, secretPut("acme", "1"))
		c.Must(East, secretPut("acme", "2"))
	})
	awaitPurge(c, deleteAcme(c, West))
	c.Must(East, Creation("acme", East))
	c.Must(East, Put("acme", "new", "1", ""))
	return disks
}

func TestOldDisksDoNotMakeADeletedTenantALostCreation(t *testing.T) {
	// Each node trims its own Raft log, so one disk may know a few more of the same writes. A twin has the second alone.
	c, twin := withAcme(t), stock(StartCluster(t, 3, oneShard))
	twin.HandOver(1, deleteBesideOldDisks(twin)[1])
	disks := deleteBesideOldDisks(c)
	c.HandOver(0, disks[0])
	first, second := audited(c, East, "acme"), audited(twin, East, "acme")
	if min(first, second) < 2 {
		t.Fatalf("the audit trail counts %d and %d writes", first, second)
	}
	again := disks[1].CrashClone(memfs.Crash{})
	c.HandOver(1, disks[1])
	wantCounted(c, "acme", max(first, second))
	c.HandOver(1, again)
	wantCounted(c, "acme", max(first, second))
	wantEmptyLedger(c)
	wantNoRouteToTheSecret(c)
	Equal(c, "the new tenant's records", c.Tenant(West, "acme").Records, 1)
	awaitCleanFiles(c)
}

func TestADiskThatAloneHasADeletionHandsItOver(t *testing.T) {
	for name, lose := range map[string]func(*Cluster) []*memfs.FS{
		"in its log": func(c *Cluster) []*memfs.FS {
			return c.LoseInACut(func() { c.Must(East, deletion("acme", "")) })
		},
		"in its tables": func(c *Cluster) []*memfs.FS {
			c.Attend()
			oldEast, oldWest := c.Disks(East), c.Disks(West)
			awaitPurge(c, deleteAcme(c, East))
			disks := c.Disks(East)
			c.Kill(East)
			c.RestartWith(West, oldWest)
			c.RestartWith(East, oldEast)
			c.Converge()
			return disks
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withAcme(t)
			disks := lose(c)
			c.ReadsTenant("acme", "a", `"acme"`)
			c.HandOver(0, disks[0])
			wantGone(c)
			wantEmptyLedger(c)
			awaitCleanFiles(c)
		})
	}
}

func TestARegionOnDisksFromBeforeTheDeletionIsPurgedAgain(t *testing.T) {
	c := withAcme(t)
	old := c.Disks(East)
	awaitPurge(c, deleteAcme(c, West))
	c.RestartWith(East, old)
	c.Converge()
	wantGone(c)
	wantEmptyLedger(c)
	awaitCleanFiles(c)
}

// East has gone on without a write, so two copies of its old disks each hand that over. West has erased it by the second.
func TestAWriteThatIsSalvagedAfterItsTenantsPurgeIsPurgedToo(t *testing.T) {
	c := withAcme(t)
	c.Attend()
	c.Strand("acme", secretPut("acme", "stranded"))
	old, copied := c.Disks(East), c.Disks(East)
	c.Heal()
	for _, disks := range [][]*memfs.FS{nil, copied} {
		c.RestartWith(East, disks)
		c.Converge()
	}
	Equal(c, "the stranded writes", len(c.Ledger(West)), 1)
	awaitPurge(c, deleteAcme(c, West))
	c.RestartWith(East, old)
	c.Converge()
	wantEmptyLedger(c)
	awaitCleanFiles(c)
}

// West goes on from disks that have the first acme, on an operator's word. East has deleted that, and has a second.
func TestASurvivorOnOldDisksDeletesTheTenantAgainAndKeepsItsSuccessor(t *testing.T) {
	c := withAcme(t, TwoSites, longLogs)
	old := c.Disks(West)
	c.Must(East, PutManyShaped("acme", secret))
	deleteAcme(c, East)
	c.Must(East, Creation("acme", East))
	c.Must(East, Put("acme", "new", "1", ""))
	c.Converge()
	c.Kill(East)
	c.RestartWith(West, old)
	c.TakeOverWithTheDisksThatAreLeft(West)
	c.AwaitOwner("acme", West)
	c.Attend()
	c.StartRegion(East)
	c.Run(20 * time.Second)
	c.Converge()
	wantGone(c)
	Equal(c, "the replays that are refused", c.ReplayAll(West), "")
	c.Converge()
	c.ReadsTenant("acme", "new", "1")
}

// West comes back on disks on which the first acme's deletion still runs.
func TestADeletionIsNotAnsweredWithThatOfAnEarlierTenant(t *testing.T) {
	c := withAcme(t)
	first := c.Begin(West, deletion("acme", "first"))
	old := c.Disks(West)
	c.Ended(West, first, "done")
	c.Must(East, Creation("acme", East))
	c.Must(East, secretPut("acme", "a"))
	c.Converge()

	c.Cut()
	c.RestartWith(West, old)
	c.Run(3 * time.Second)
	if answer := c.Do(West, deletion("acme", "second")); answer.GetOperation() != nil {
		t.Errorf("West cannot tell which acme is meant, and answers %v", answer)
	}
	c.Heal()
	c.Converge()
	c.Ended(West, c.Begin(West, deletion("acme", "second")), "done")
	wantGone(c)
}

func TestADeletionThatIsRepeatedInTheOtherRegionSparesTheNextTenant(t *testing.T) {
	c := withAcme(t)
	c.Ended(West, c.Begin(West, deletion("acme", "once")), "done")
	c.Must(East, Creation("acme", East))
	c.Must(East, Put("acme", "new", "1", ""))
	c.Do(East, deletion("acme", "once"))
	c.Converge()
	if answer := c.Do(East, Get("acme", "new", "")); answer.GetError() != nil {
		t.Errorf("the repeat has deleted the next tenant: %v", answer)
	}
}
