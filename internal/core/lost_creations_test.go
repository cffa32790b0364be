package core_test

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (c *cluster) itemsOfShop() []*pb.StrandedWrite {
	return c.must(west, ledgerOfShop()).GetListStranded().Items
}

// openShop creates a tenant, and gives it a quota, a record and another home.
func (c *cluster) openShop() {
	c.must(east, creationUnder("alice", "shop", east))
	c.must(east, setQuota("shop", new(uint64(1<<30))))
	c.must(east, put("shop", "bank", `"alice"`, ""))
	c.ended(east, c.begin(east, move(west, "shop")), "done")
}

// wantShopBack replays the creation and the record, which must be all that the ledger has of the tenant.
func (c *cluster) wantShopBack() {
	c.Helper()
	items := c.itemsOfShop()
	equal(c, "the items", len(items), 2)
	equal(c, "that the first is the creation", items[0].IsCreation(), true)
	c.must(west, resolve(items[0].Id, false))
	c.must(west, force(items[1].Id))
	c.converge()
	c.readsTenant("shop", "bank", `"alice"`)
	c.wantQuota("shop", 1<<30)
	c.wantHome("shop", west)
}

func (c *cluster) readsTenant(tenant, key, want string) {
	c.Helper()
	equal(c, "the record "+key, string(c.must(west, get(tenant, key, "")).GetGet().GetValue()), want)
}

func TestACreationThatHasLeftEveryLogIsFiledOnceWithItsSettings(t *testing.T) {
	c := stocked(t)
	disks := c.loseInBothRegions(c.openShop)
	c.handOver(0, disks[0])
	c.handOver(1, disks[1])
	c.wantShopBack()
}

func TestADiscardedCreationIsNotFiledAgainByAnotherDisk(t *testing.T) {
	c := stocked(t)
	var older *memfs.FS
	disks := c.loseInBothRegions(func() {
		c.create("shop", east)
		older = c.disks(east)[0]
	})
	c.handOver(0, older)
	c.must(west, resolve(c.itemsOfShop()[0].Id, true))
	c.checkpoint()
	c.handOver(1, disks[1])
	equal(c, "the items", len(c.itemsOfShop()), 1)
}

func TestLostSettingsAreMadeForTheirOwnTenantWheneverItIsCreatedAgain(t *testing.T) {
	for name, story := range map[string]struct {
		key      string
		early    bool
		maxBytes uint64
		home     pb.Region
	}{
		"before the disk returns": {"alice", true, 1 << 30, west},
		"afterwards":              {"alice", false, 1 << 30, west},
		"by somebody else":        {"bob", false, 0, east},
	} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			disks := c.loseInBothRegions(c.openShop)
			if story.early {
				c.must(east, creationUnder(story.key, "shop", east))
			}
			c.handOver(0, disks[0])
			c.must(east, creationUnder(story.key, "shop", east))
			c.converge()
			c.wantQuota("shop", story.maxBytes)
			c.wantHome("shop", story.home)
		})
	}
}

// loseShopWithTwoQuotas returns a disk that has only the first, and one that has both.
func (c *cluster) loseShopWithTwoQuotas() []*memfs.FS {
	var older *memfs.FS
	disks := c.loseInACut(func() {
		c.must(east, creation("shop", east))
		c.must(east, setQuota("shop", new(uint64(1<<30))))
		c.Run(time.Second)
		older = c.disks(east)[0]
		c.must(east, setQuota("shop", new(uint64(2<<30))))
		c.Run(time.Second)
	})
	return []*memfs.FS{older, disks[1]}
}

func TestTheLaterOfTwoQuotasAwaitsALostCreationWhicheverDiskReturnsFirst(t *testing.T) {
	for name, order := range map[string][]int{"the older": {0, 1}, "the newer": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			disks := c.loseShopWithTwoQuotas()
			for _, i := range order {
				c.handOver(i, disks[i])
			}
			c.replayAll(west)
			c.converge()
			c.wantQuota("shop", 2<<30)
		})
	}
}

func TestALaterDisksQuotaReachesACreationThatWasReplayed(t *testing.T) {
	c := stocked(t)
	disks := c.loseShopWithTwoQuotas()
	c.handOver(0, disks[0])
	c.replayAll(west)
	c.converge()
	c.wantQuota("shop", 1<<30)
	c.handOver(1, disks[1])
	c.wantQuota("shop", 2<<30)
}

func TestAQuotaThatWasStrandedWithItsTenantsCreationIsSetWhenThatIsReplayed(t *testing.T) {
	c := oneShard(t)
	c.strand("acme", creation("shop", east), setQuota("shop", new(uint64(2<<30))), setQuota("shop", new(uint64(1<<30))))
	c.bringBack(east)
	c.replayAll(west)
	c.converge()
	c.wantQuota("shop", 1<<30)
}

// East's disk has Alice's quota, stranded with her creation, and Bob's tenant. West returns on disks that have only his.
func TestAStrandedQuotaOnAReturningDiskIsNotSetForAnotherTenantOfItsName(t *testing.T) {
	c := oneShard(t)
	c.cut()
	c.must(east, creationUnder("alice", "shop", east))
	c.must(east, setQuota("shop", new(uint64(1<<30))))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.must(west, creationUnder("bob", "shop", east))
	c.Run(time.Second)
	oldWest := c.disks(west)
	c.bringBack(east)
	disks := c.disks(east)
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, nil)
	c.Run(time.Minute)
	c.converge()
	c.handOver(0, disks[0])
	c.wantQuota("shop", 0)
}

// Alice's creation is in the entry that is lost. Her write after it is only a command, and Bob is given the name before that is filed.
func TestACommandThatIsRescuedFromTheRaftLogIsKeptFromAnotherTenantOfItsName(t *testing.T) {
	c := oneShard(t)
	c.cut()
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.must(east, creationUnder("alice", "shop", east))
	c.must(east, put("shop", "bank", `"alice"`, ""))
	c.spoilLogs("lost", east)
	c.kill(east)
	for _, n := range c.nodes[east] {
		names, _ := n.disk.List(logFolder)
		for _, name := range names {
			_ = n.disk.Spoil(logFolder+name, func(data []byte) { blankFirst(data, "shop") })
		}
	}
	disks := c.disks(east)
	c.heal()
	c.awaitOwner("acme", west)
	c.must(west, creationUnder("bob", "shop", east))
	bob := c.tokenOf(west, "bob", "shop")
	c.restartWith(east, disks)
	c.converge()
	c.Run(30 * time.Second)
	equal(c, "the conflict", c.keptFromBob(bob).Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, force(c.keptFromBob(bob).Id))
}

func blankFirst(data []byte, text string) {
	if i := bytes.Index(data, []byte(text)); i >= 0 {
		clear(data[i : i+len(text)])
	}
}

func TestATenantsOwnTokenSeesItsCommandsThatWereRescued(t *testing.T) {
	c := oneShard(t)
	c.must(east, creation("shop", east))
	c.converge()
	alice := c.tokenOf(west, "alice", "shop")
	c.cut()
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.must(east, put("shop", "a", `1`, ""))
	c.must(east, alice(put("shop", "b", `2`, "")))
	c.loseEntry(east, "lost")
	c.heal()
	c.wantLedger("a:open b:open")
	equal(c, "the items that she sees", len(c.must(west, alice(ledgerOfShop())).GetListStranded().Items), 2)
}

// forceShop forces the shop's open items in the order of their listing.
func (c *cluster) forceShop() {
	c.Helper()
	for _, item := range c.itemsOfShop() {
		if item.State == pb.StrandedState_STRANDED_STATE_OPEN {
			c.must(west, force(item.Id))
		}
	}
	c.Run(time.Minute)
}

// The writes are in West's log, at lower offsets than the creation has in East's.
func TestAForcedCreationLetsInTheWritesOfALaterDisk(t *testing.T) {
	c := stocked(t)
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, creationUnder("alice", "shop", east))
	c.ended(east, c.begin(east, move(west, "shop")), "done")
	var disks []*memfs.FS
	for i, key := range []string{"one", "two"} {
		c.must(west, put("shop", key, "1", ""))
		c.converge()
		disks = append(disks, c.disks(east)[i])
	}
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.must(east, creationUnder("bob", "shop", east))
	for i, disk := range disks {
		c.handOver(i, disk)
		c.forceShop()
	}
	c.readsTenant("shop", "two", "1")
}

func TestATenantSeesTheItemsOfEachLostCreationThatWasForcedIntoIt(t *testing.T) {
	c := stocked(t)
	var disks []*memfs.FS
	for i, holder := range []string{"alice", "carol"} {
		disks = append(disks, c.loseInBothRegions(func() {
			c.must(east, creationUnder(holder, "shop", east))
			c.must(east, put("shop", holder, "1", ""))
		})[i])
	}
	c.must(east, creationUnder("bob", "shop", east))
	for i, disk := range disks {
		c.handOver(i, disk)
	}
	c.forceShop()
	equal(c, "the items", len(c.must(west, c.tokenOf(west, "bob", "shop")(ledgerOfShop())).GetListStranded().Items), 4)
}
