package indexes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func commitOf(ops ...*pb.Op) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: ops}}}
}

// putOff adds a day to a record's time. It cannot be replayed once the record has gone.
func putOff(key string) *pb.Request {
	return commitOf(&pb.Op{Key: key, Add: &pb.Add{Path: "/until", By: int64(day.Seconds())}})
}

// wantKept allows twice the time that an expiry may take.
func wantKept(c *Cluster, region pb.Region, want string) {
	c.Helper()
	c.Run(2 * time.Minute)
	Equal(c, "the records in "+region.Name(), held(c, region), want)
}

// atBothLevels tells a story before the upgrade is finished, and after.
func atBothLevels(t *testing.T, story func(*testing.T, func(*core.Config))) {
	t.Parallel()
	t.Run("previous level", func(t *testing.T) { story(t, AtPreviousLevel) })
	t.Run("newest level", func(t *testing.T) { story(t, func(*core.Config) {}) })
}

func TestASurvivorExpiresNothingThatAStrandedWriteMayHavePutOff(t *testing.T) {
	atBothLevels(t, func(t *testing.T, level func(*core.Config)) {
		c := withCarts(t, level)
		c.Must(East, together(cart(c, "checked", 30*time.Second), cart(c, "left", 30*time.Second)))
		c.Must(East, cart(c, "put-off", 30*time.Second))
		c.Converge()
		c.Strand("acme", putOff("put-off"), commitOf(
			&pb.Op{Key: "checked", Check: true, IfMatch: new("*")},
			&pb.Op{Key: "order", Value: []byte("1")},
		))
		wantKept(c, West, "checked left put-off")
		c.BringBack(East)
		wantKept(c, West, "checked put-off")
		Equal(c, "the refused replays", c.ReplayAll(West), "")
		wantKept(c, East, "order put-off")
	})
}

// A replay makes the cart again, with a time that has passed, long before the write that put that time off.
func TestARecordIsNotExpiredBetweenTwoReplays(t *testing.T) {
	c := withCarts(t)
	c.Strand("acme", cart(c, "cart", 30*time.Second), putOff("cart"), Put("acme", "left-open", "1", ""))
	c.BringBack(East)
	c.Run(time.Minute)
	items := c.Ledger(West)
	for _, item := range items[:len(items)-1] {
		c.Must(West, Resolve(item.Id, false))
		c.Must(West, cart(c, "due", 0))
		wantKept(c, West, "cart")
	}
}

// The leader has searched the tenant's items before. As many are open again, but they name another record.
func TestAnItemOfALaterTakeoverSparesItsRecordToo(t *testing.T) {
	c := withCarts(t)
	c.Must(East, cart(c, "first", time.Minute))
	c.Converge()
	c.Strand("acme", putOff("first"))
	c.BringBack(East)
	wantKept(c, West, "first")
	c.FailBack("acme")
	Equal(c, "the refused replays", c.ReplayAll(East), "")
	c.Must(East, cart(c, "second", 30*time.Second))
	c.Converge()
	c.Strand("acme", putOff("second"))
	c.BringBack(East)
	wantKept(c, West, "first second")
}

// The items take several pages, and the spared rows lie between the others.
func TestManySparedRecordsHoldUpNoOthers(t *testing.T) {
	const carts = 3000
	c := withCarts(t)
	var writes []*pb.Request
	for batch := range carts / 500 {
		var puts []*pb.Request
		for i := range 500 {
			key := fmt.Sprintf("cart-%d-%03d", batch, i)
			puts = append(puts, cart(c, key, 10*time.Minute))
			if i%10 != 0 {
				writes = append(writes, putOff(key))
			}
		}
		c.Must(East, together(puts...))
	}
	due := c.Today().Add(10 * time.Minute)
	c.Converge()
	c.Strand("acme", writes...)
	c.BringBack(East)
	c.Run(due.Sub(c.Today()) + time.Minute)
	Equal(c, "the records", c.Tenant(West, "acme").Records, uint64(len(writes)))
}

// West defined the index and dropped it. Its rejoin stalls after the definition has crossed, and before the drop has.
func TestAnIndexThatARivalDroppedExpiresNothingDuringItsRejoin(t *testing.T) {
	atBothLevels(t, func(t *testing.T, level func(*core.Config)) {
		c := TwoSitesWithATenantEach(t, level)
		c.UseRightCalendar()
		c.Sever()
		c.Freeze(East)
		epochs := c.TakeOverOnADate(West, RightCalendar, nil)
		c.Must(West, expiring("acme"))
		for i := range 40 {
			c.Must(West, Put("acme", "photo", Noise(i, 100_000), ""))
		}
		c.Must(West, drop("carts"))
		c.Freeze(West)
		c.TakeOverOnADate(East, RightCalendar, epochs)
		c.Must(East, cart(c, "cart", 0))
		c.NarrowLink(1 << 20)
		c.Thaw(West)
		c.Heal()
		for end := c.Now() + time.Minute; c.Takeovers(East)[0].StrandedWrites == 0 && c.Now() < end; {
			c.Run(time.Millisecond)
		}
		c.Sever()
		Equal(c, "that the rejoin is complete", c.Takeovers(East)[0].Complete, false)
		c.Run(2 * time.Minute)
		c.Heal()
		c.Converge()
		c.Run(time.Minute)
		c.Must(East, Get("acme", "cart", ""))
	})
}

// wantKeptForLostDisks takes a way to lose a write with East's disks, one of which returns after the record's old time.
func wantKeptForLostDisks(c *Cluster, lose func(write func()) []*memfs.FS) {
	c.Attend()
	due := c.Today().Add(4 * time.Minute)
	c.Must(East, cart(c, "cart", 4*time.Minute))
	c.Converge()
	disks := lose(func() { c.Must(East, putOff("cart")) })
	c.Run(max(due.Sub(c.Today()), 0) + time.Minute)
	c.HandOver(0, disks[0])
	c.Must(West, ClearLosses(c.Losses(West)...))
	c.Run(time.Minute)
	Equal(c, "that the cart is there", strings.Contains(held(c, West), "cart"), true)
}

func TestARecordOutlastsTheLossOfTheWriteThatPutItsTimeOff(t *testing.T) {
	c := withCarts(t)
	wantKeptForLostDisks(c, c.LoseInACut)
}

func TestARecordOutlastsARestartOfBothRegionsOnOldDisks(t *testing.T) {
	knownissue.Expect(t, 2452, "that the cart is there is false")
	c := withCarts(t)
	wantKeptForLostDisks(c, c.LoseInBothRegions)
}
