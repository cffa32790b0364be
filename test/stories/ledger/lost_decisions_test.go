package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestALostQuotaDoesNotReplaceALaterOne(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := c.LoseInACut(func() {
			c.Must(East, SetQuota("acme", new(uint64(3<<30))))
			c.Must(East, SetQuota("acme", new(uint64(1<<30))))
		})
		c.Must(West, SetQuota("acme", new(uint64(2<<30))))
		c.HandOver(0, disks[0])
		c.WantQuota("acme", 2<<30)
	})
}

// Once the operator has removed the quota, the tenant looks as it did before the lost entry.
func TestALostQuotaIsSetOnlyOnce(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := c.LoseInACut(func() { c.Must(East, SetQuota("acme", new(uint64(1<<30)))) })
		c.HandOver(0, disks[0])
		c.WantQuota("acme", 1<<30)
		c.Must(West, SetQuota("acme", nil))
		c.HandOver(1, disks[1])
		c.WantQuota("acme", 0)
	})
}

func TestTheLastOfTwoLostQuotasStandsWhicheverDiskReturnsFirst(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for name, order := range map[string][]int{"the older": {0, 1}, "the newer": {1, 0}} {
			t.Run(name, func(t *testing.T) {
				c := Stocked(t)
				c.Must(East, SetQuota("acme", new(uint64(3<<30))))
				c.Converge()
				var older *memfs.FS
				disks := c.LoseInACut(func() {
					c.Must(East, SetQuota("acme", new(uint64(1<<30))))
					c.Run(time.Second)
					older = c.Disks(East)[0]
					c.Must(East, SetQuota("acme", new(uint64(2<<30))))
					c.Run(time.Second)
				})
				disks[0] = older
				for _, i := range order {
					c.HandOver(i, disks[i])
				}
				c.WantQuota("acme", 2<<30)
			})
		}
	})
}

func TestAQuotaAndAMoveThatBothRegionsHaveLostAreMadeAgain(t *testing.T) {
	c := Stocked(t)
	disks := c.LoseInBothRegions(func() {
		c.Must(East, SetQuota("acme", new(uint64(1<<30))))
		c.Must(East, Move(West, "acme"))
		c.AwaitOwner("acme", West)
	})
	c.HandOver(0, disks[0])
	c.WantQuota("acme", 1<<30)
	Equal(c, "the home", c.Tenant(West, "acme").Home, West)
}

func TestALostCreationIsReplayedWithItsQuota(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := c.LoseInACut(func() {
			c.Must(East, Creation("shop", East))
			c.Must(East, SetQuota("shop", new(uint64(1<<30))))
		})
		c.HandOver(0, disks[0])
		c.ReplayAll(West)
		c.Converge()
		c.WantQuota("shop", 1<<30)
	})
}

func TestADiscardThatBothRegionsHaveLostIsMadeAgain(t *testing.T) {
	c := Stocked(t)
	c.Strand("acme", Put("acme", "refund", "100", ""))
	c.BringBack(East)
	id := c.Ledger(West)[0].Id
	disks := c.LoseInBothRegions(func() { c.Must(West, Resolve(id, true)) })
	Equal(c, "the item after the loss", c.Ledger(West)[0].State.Name(), "open")
	c.HandOver(0, disks[0])
	Equal(c, "the item", c.Ledger(West)[0].State.Name(), "discarded")
}

// "b" has been written again since, and "new" was never on the returning disks.
func TestLostDeletesAreFiledOnceAndNoOthers(t *testing.T) {
	c := Stocked(t)
	disks := c.LoseInBothRegions(func() {
		c.Must(East, Put("acme", "a", "", ""))
		c.Must(East, Put("acme", "b", "", ""))
	})
	c.Must(East, Put("acme", "b", "1", ""))
	c.Must(East, Put("acme", "new", "1", ""))
	c.HandOver(0, disks[0])
	c.HandOver(1, disks[1])
	var deleted []string
	for _, item := range WholeLedger(c, West) {
		if len(item.Ops[0].Value) == 0 {
			deleted = append(deleted, item.Ops[0].Key)
			c.Must(West, Force(item.Id))
		}
	}
	Equal(c, "the deletes", strings.Join(deleted, " "), "a")
	c.Converge()
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "a", ""))
}

func TestMoreLostDeletesThanOneCommandTakesAreAllFiled(t *testing.T) {
	c := Stocked(t)
	c.PutOrders(1, "1")
	c.Converge()
	disks := c.LoseInBothRegions(func() { c.PutOrders(4, "") })
	c.HandOver(0, disks[0])
	deletes := slices.DeleteFunc(WholeLedger(c, West), func(item *pb.StrandedWrite) bool { return len(item.Ops[0].Value) > 0 })
	Equal(c, "the deletes", len(deletes), 1250)
}

// The pages of the outbox are destroyed, and the first of the records.
func TestTheRecordsBeyondADestroyedPageOfAReturningDiskReachTheLedger(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	disks := c.LoseInACut(func() {
		c.Must(East, Put("acme", "a", `"the first page"`, ""))
		c.PutOrders(1, "1")
		c.Must(East, Put("acme", "x", Scrambled("x"), ""))
		c.PushOutOfTheRaftLog()
	})
	n := c.Nodes[East][0]
	n.Kill()
	n.Disk = disks[0]
	c.SpoilText(n, "the first page")
	c.SpoilPagesOfEastsLog(n)
	c.PutBack(n, disks[0])
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}
