package ledger

import (
	"bytes"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestACreationThatHasLeftEveryLogIsFiledOnceWithItsSettings(t *testing.T) {
	c := Stocked(t)
	disks := c.LoseInBothRegions(c.OpenShop)
	c.HandOver(0, disks[0])
	c.HandOver(1, disks[1])
	c.WantShopBack()
}

func TestADiscardedCreationIsNotFiledAgainByAnotherDisk(t *testing.T) {
	c := Stocked(t)
	var older *memfs.FS
	disks := c.LoseInBothRegions(func() {
		c.Create("shop", East)
		older = c.Disks(East)[0]
	})
	c.HandOver(0, older)
	c.Must(West, Resolve(c.ItemsOfShop()[0].Id, true))
	c.Checkpoint()
	c.HandOver(1, disks[1])
	Equal(c, "the items", len(c.ItemsOfShop()), 1)
}

func TestLostSettingsAreMadeForTheirOwnTenantWheneverItIsCreatedAgain(t *testing.T) {
	for name, story := range map[string]struct {
		key      string
		early    bool
		maxBytes uint64
		home     pb.Region
	}{
		"before the disk returns": {"alice", true, 1 << 30, West},
		"afterwards":              {"alice", false, 1 << 30, West},
		"by somebody else":        {"bob", false, 0, East},
	} {
		t.Run(name, func(t *testing.T) {
			c := Stocked(t)
			disks := c.LoseInBothRegions(c.OpenShop)
			if story.early {
				c.Must(East, CreationUnder(story.key, "shop", East))
			}
			c.HandOver(0, disks[0])
			c.Must(East, CreationUnder(story.key, "shop", East))
			c.Converge()
			c.WantQuota("shop", story.maxBytes)
			c.WantHome("shop", story.home)
		})
	}
}

// loseShopWithTwoQuotas returns a disk that has only the first, and one that has both.
func loseShopWithTwoQuotas(c *Cluster) []*memfs.FS {
	var older *memfs.FS
	disks := c.LoseInACut(func() {
		c.Must(East, Creation("shop", East))
		c.Must(East, SetQuota("shop", new(uint64(1<<30))))
		c.Run(time.Second)
		older = c.Disks(East)[0]
		c.Must(East, SetQuota("shop", new(uint64(2<<30))))
		c.Run(time.Second)
	})
	return []*memfs.FS{older, disks[1]}
}

func TestTheLaterOfTwoQuotasAwaitsALostCreationWhicheverDiskReturnsFirst(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for name, order := range map[string][]int{"the older": {0, 1}, "the newer": {1, 0}} {
			t.Run(name, func(t *testing.T) {
				c := Stocked(t)
				disks := loseShopWithTwoQuotas(c)
				for _, i := range order {
					c.HandOver(i, disks[i])
				}
				c.ReplayAll(West)
				c.Converge()
				c.WantQuota("shop", 2<<30)
			})
		}
	})
}

func TestALaterDisksQuotaReachesACreationThatWasReplayed(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := loseShopWithTwoQuotas(c)
		c.HandOver(0, disks[0])
		c.ReplayAll(West)
		c.Converge()
		c.WantQuota("shop", 1<<30)
		c.HandOver(1, disks[1])
		c.WantQuota("shop", 2<<30)
	})
}

func TestAQuotaThatWasStrandedWithItsTenantsCreationIsSetWhenThatIsReplayed(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := OneShard(t)
		c.Strand("acme", Creation("shop", East), SetQuota("shop", new(uint64(2<<30))), SetQuota("shop", new(uint64(1<<30))))
		c.BringBack(East)
		c.ReplayAll(West)
		c.Converge()
		c.WantQuota("shop", 1<<30)
	})
}

// East's disk has Alice's quota, stranded with her creation, and Bob's tenant. West returns on disks that have only his.
func TestAStrandedQuotaOnAReturningDiskIsNotSetForAnotherTenantOfItsName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := OneShard(t)
		c.Part()
		c.Must(East, CreationUnder("alice", "shop", East))
		c.Must(East, SetQuota("shop", new(uint64(1<<30))))
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.Must(West, CreationUnder("bob", "shop", East))
		c.Run(time.Second)
		oldWest := c.Disks(West)
		c.BringBack(East)
		disks := c.Disks(East)
		c.Kill(East)
		c.RestartWith(West, oldWest)
		c.RestartWith(East, nil)
		c.Run(time.Minute)
		c.Converge()
		c.HandOver(0, disks[0])
		c.WantQuota("shop", 0)
	})
}

// Alice's creation is in the entry that is lost. Her write after it is only a command, and Bob is given the name before that is filed.
func TestACommandThatIsRescuedFromTheRaftLogIsKeptFromAnotherTenantOfItsName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := OneShard(t)
		c.Part()
		c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
		c.Must(East, CreationUnder("alice", "shop", East))
		c.Must(East, Put("shop", "bank", `"alice"`, ""))
		c.SpoilLogs("lost", East)
		c.Kill(East)
		for _, n := range c.Nodes[East] {
			names, _ := n.Disk.List(LogFolder)
			for _, name := range names {
				_ = n.Disk.Spoil(LogFolder+name, func(data []byte) { blankFirst(data, "shop") })
			}
		}
		disks := c.Disks(East)
		c.Heal()
		c.TakeOverInWest("acme")
		c.Must(West, CreationUnder("bob", "shop", East))
		bob := c.TokenOf(West, "bob", "shop")
		c.RestartWith(East, disks)
		c.Converge()
		c.Run(30 * time.Second)
		Equal(c, "the conflict", c.KeptFromBob(bob).Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(c.KeptFromBob(bob).Id))
	})
}

func blankFirst(data []byte, text string) {
	if i := bytes.Index(data, []byte(text)); i >= 0 {
		clear(data[i : i+len(text)])
	}
}

func TestATenantsOwnTokenSeesItsCommandsThatWereRescued(t *testing.T) {
	c := OneShard(t)
	c.Must(East, Creation("shop", East))
	c.Converge()
	alice := c.TokenOf(West, "alice", "shop")
	c.Cut()
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.Must(East, Put("shop", "a", `1`, ""))
	c.Must(East, alice(Put("shop", "b", `2`, "")))
	c.LoseEntry(East, "lost")
	c.Heal()
	c.WantLedger("a:open b:open")
	Equal(c, "the items that she sees", len(c.Must(West, alice(LedgerOfShop())).GetListStranded().Items), 2)
}

// forceShop forces the shop's open items in the order of their listing.
func forceShop(c *Cluster) {
	c.Helper()
	for _, item := range c.ItemsOfShop() {
		if item.State == pb.StrandedState_STRANDED_STATE_OPEN {
			c.Must(West, Force(item.Id))
		}
	}
	c.Run(time.Minute)
}

// The writes are in West's log, at lower offsets than the creation has in East's.
func TestAForcedCreationLetsInTheWritesOfALaterDisk(t *testing.T) {
	c := Stocked(t)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, CreationUnder("alice", "shop", East))
	c.Ended(East, c.Begin(East, Move(West, "shop")), "done")
	var disks []*memfs.FS
	for i, key := range []string{"one", "two"} {
		c.Must(West, Put("shop", key, "1", ""))
		c.Converge()
		disks = append(disks, c.Disks(East)[i])
	}
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.Must(East, CreationUnder("bob", "shop", East))
	for i, disk := range disks {
		c.HandOver(i, disk)
		forceShop(c)
	}
	c.ReadsTenant("shop", "two", "1")
}

func TestATenantSeesTheItemsOfEachLostCreationThatWasForcedIntoIt(t *testing.T) {
	c := Stocked(t)
	var disks []*memfs.FS
	for i, holder := range []string{"alice", "carol"} {
		disks = append(disks, c.LoseInBothRegions(func() {
			c.Must(East, CreationUnder(holder, "shop", East))
			c.Must(East, Put("shop", holder, "1", ""))
		})[i])
	}
	c.Must(East, CreationUnder("bob", "shop", East))
	for i, disk := range disks {
		c.HandOver(i, disk)
	}
	forceShop(c)
	Equal(c, "the items", len(c.Must(West, c.TokenOf(West, "bob", "shop")(LedgerOfShop())).GetListStranded().Items), 4)
}
