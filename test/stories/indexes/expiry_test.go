package indexes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const day = 24 * time.Hour

func expiring(tenant string) *pb.Request {
	request := define("carts", false, "/until")
	request.GetPutIndex().Tenant, request.GetPutIndex().Definition.Expire = tenant, true
	return request
}

// withCarts returns a cluster with right calendars, in which the records of acme expire.
func withCarts(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := shop(t, configure...)
	c.UseRightCalendar()
	c.Must(East, expiring("acme"))
	return c
}

// cart puts a record whose time is so far ahead.
func cart(c *Cluster, key string, lasts time.Duration) *pb.Request {
	return Put("acme", key, fmt.Sprintf(`{"until":%d}`, c.Today().Add(lasts).Unix()), "")
}

func manyCarts(c *Cluster, batches int, lasts time.Duration) {
	for batch := range batches {
		var puts []*pb.Request
		for i := range 500 {
			puts = append(puts, cart(c, fmt.Sprint("cart-", batch, "-", i), lasts))
		}
		c.Must(East, together(puts...))
	}
}

func held(c *Cluster, region pb.Region) string {
	c.Helper()
	list := query("")
	list.GetList().Index = nil
	return keysOf(c.Poll(region, list, func(r *pb.Response) bool { return r.GetList() != nil }).GetList())
}

// wantHeld allows the minute that is promised.
func wantHeld(c *Cluster, region pb.Region, want string) {
	c.Helper()
	for end := c.Now() + time.Minute; held(c, region) != want && c.Now() < end; {
		c.Run(200 * time.Millisecond)
	}
	Equal(c, "the records in "+region.Name(), held(c, region), want)
}

func TestARecordIsThereUntilItsTimeAndThenGoes(t *testing.T) {
	c := shop(t)
	c.UseRightCalendar()
	c.Must(East, cart(c, "earlier", 100*time.Second))
	c.Must(West, expiring("acme"))
	c.Must(East, define("other", false, "/until"))
	c.Expect(pb.Code_CODE_CONFLICT, East, define("carts", false, "/until"))
	c.Must(East, together(cart(c, "later", day), cart(c, "put-off", 100*time.Second),
		Put("acme", "text", `{"until":"1"}`, ""), Put("acme", "null", `{"until":null}`, ""), Put("acme", "none", "1", "")))
	c.Run(97 * time.Second)
	Equal(c, "the records", held(c, West), "earlier later none null put-off text")
	c.Must(East, &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{
		Tenant: "acme", Ops: []*pb.Op{{Key: "put-off", Add: &pb.Add{Path: "/until", By: 3600}}},
	}}})
	wantHeld(c, West, "later none null put-off text")
	Equal(c, "another index", listed(c, West, "other"), "null put-off later text")

	feed := &pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{}}}
	feed.GetChanges().Cursor = c.Must(West, &pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{FromNow: true}}}).GetChanges().Next
	c.Must(East, Put("acme", "old", `{"until":-0.5}`, ""))
	c.Converge()
	wantHeld(c, East, "later none null put-off text")
	c.Converge()
	var shown []string
	for _, change := range c.Must(West, feed).GetChanges().Items {
		shown = append(shown, fmt.Sprint(change.Ops[0].Key, " ", len(change.Ops[0].Value), " ", change.Expired))
	}
	Equal(c, "the feed", strings.Join(shown, ", "), "old 14 false, old 0 true")
}

// proposeExpiry stands for a leader that found a record's row a moment ago, in the tenant's first index.
func proposeExpiry(c *Cluster, region pb.Region, key string, until, now int64) {
	row, _ := edit.AppendOrdered([]byte{1}, fmt.Append(nil, until))
	leader, _ := c.LeaderOf(region, "acme")
	leader.Machine.Post(func() {
		leader.Core.Replicas(func(s *shard.Shard) bool {
			s.Propose(s.Expire("acme", []*shardpb.IndexRow{{Key: append(append(row, 0), key...)}}, now), func(shard.Result) {})
			return true
		})
	})
	c.Run(time.Second)
}

func TestAnExpiryIsJudgedInTheOrderOfTheLog(t *testing.T) {
	c := withCarts(t)
	until := c.Today().Add(day).Unix()
	at := func(key string, until int64) *pb.Request {
		return Put("acme", key, fmt.Sprintf(`{"until":%d}`, until), "")
	}
	c.Must(East, together(at("a", until), at("b", until), at("c", until)))
	proposeExpiry(c, East, "a", until, until-1)
	c.Must(East, at("b", until+1))
	proposeExpiry(c, East, "b", until, until)
	proposeExpiry(c, East, "c", until, until)
	Equal(c, "the records", held(c, East), "a b")

	c.Done(East, c.Begin(East, Move(West, "acme")), 1)
	proposeExpiry(c, East, "a", until, until)
	Equal(c, "the records of a tenant that has moved", held(c, East), "a b")
	c.Done(West, c.Begin(West, Move(East, "acme")), 1)

	c.Must(East, drop("carts"))
	c.Must(East, define("carts", false, "/until"))
	proposeExpiry(c, East, "a", until, until)
	Equal(c, "the records under an index that does not expire them", held(c, East), "a b")
}

func TestAnIndexThatFailsExpiresNothing(t *testing.T) {
	c := shop(t, func(c *core.Config) { c.UndoStepEntries = 1 })
	c.UseRightCalendar()
	c.Create("other", East)
	c.Must(East, expiring("other"))
	for batch := range 12 {
		var puts []*pb.Request
		for i := range 1000 {
			puts = append(puts, Put("acme", fmt.Sprint("k", batch, "-", i), fmt.Sprintf(`{"until":%d}`, 1000*batch+i), ""))
		}
		c.Must(East, together(puts...))
	}
	c.Must(East, Put("acme", "twin", `{"until":11999}`, ""))
	request := expiring("acme")
	request.GetPutIndex().Definition.Unique = true
	c.Must(East, request)
	awaitState(c, East, "carts", pb.IndexFailed)
	c.Run(time.Minute)
	Equal(c, "the records", c.Tenant(East, "acme").Records, 12_001)
}

func TestOneWrongCalendarNeitherHastensNorHoldsUpAnExpiry(t *testing.T) {
	c := withCarts(t)
	c.Must(East, cart(c, "kept", time.Hour))
	for _, n := range c.Nodes[East] {
		for _, wrongBy := range []time.Duration{day, -day, 25 * time.Second} {
			n.Machine.SetCalendar(RightCalendar.Add(wrongBy))
			c.Must(East, cart(c, "due", 24*time.Second))
			c.Run(21 * time.Second)
			Equal(c, "the records", held(c, East), "due kept")
			wantHeld(c, East, "kept")
		}
		n.Machine.SetCalendar(RightCalendar)
		c.Run(time.Second)
	}
}

func TestTheWrongCalendarOfADeadNodeIsForgotten(t *testing.T) {
	c := withCarts(t)
	c.Must(East, cart(c, "kept", time.Hour))
	leader, followers := c.LeaderOf(East, "acme")
	followers[0].Machine.SetCalendar(RightCalendar.Add(day))
	c.Run(time.Second)
	followers[0].Machine.Kill()
	c.Run(10 * time.Second)
	leader.Machine.SetCalendar(RightCalendar.Add(day))
	c.Must(East, cart(c, "due", 0))
	wantHeld(c, East, "kept")
}

func TestAStrandedExpiryIsUndoneAndNotFiled(t *testing.T) {
	c := withCarts(t)
	c.Must(East, together(cart(c, "gone", 5*time.Second), cart(c, "again", 5*time.Second), cart(c, "put-off", 5*time.Second)))
	c.Converge()
	c.Cut()
	c.Must(East, together(cart(c, "put-off", day)))
	c.Must(East, cart(c, "brief", 0))
	wantHeld(c, East, "put-off")
	Equal(c, "the records in West, which does not own them", held(c, West), "again gone put-off")
	c.Must(East, cart(c, "again", day))
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.BringBack(East)
	wantHeld(c, West, "again put-off")

	Equal(c, "the items", len(c.Ledger(East)), 3)
	Equal(c, "the stranded writes", c.Takeovers(West)[0].StrandedWrites, 3)
	Equal(c, "the refused replays", c.ReplayAll(West), "again")
	c.ForceOpen("again")
	wantHeld(c, East, "again put-off")
	c.FailBack("acme")
	wantScan(c, "carts")
}

func twoSitesWithCarts(t *testing.T) *Cluster {
	c := TwoSitesWithATenantEach(t)
	c.UseRightCalendar()
	c.Must(East, expiring("acme"))
	return c
}

func TestARegionThatWasTakenOverExpiresNothing(t *testing.T) {
	c := twoSitesWithCarts(t)
	c.Must(East, cart(c, "cart", time.Minute))
	c.Converge()
	before := c.Tenant(East, "acme").Records
	c.Sever()
	c.Freeze(East)
	c.TakeOverOnADate(West, RightCalendar, nil)
	c.Must(West, cart(c, "cart", day))
	c.Thaw(East)
	c.Run(2 * time.Minute)
	Equal(c, "the records in East, which has no lease", c.Tenant(East, "acme").Records, before)
	c.Heal()
	c.Converge()
	Equal(c, "that the cart is there", strings.Contains(held(c, East), "cart"), true)
}

// West's branch begins with expiries, whose seqs pass that of East's delete. The put after them knows nothing of that delete.
// Only a leader of release 0.4.0 proposes an expiry at a survivor.
func TestAfterRivalTakeoversABranchThatBeginsWithAnExpiryHidesNoConflict(t *testing.T) {
	c := twoSitesWithCarts(t)
	until := c.Today().Add(day).Unix()
	c.Must(East, together(cart(c, "due", day), cart(c, "due-later", day)))
	c.Converge()
	c.Sever()
	c.Must(East, Put("acme", "contested", "", ""))
	c.Freeze(East)
	c.Must(West, c.Dated(ConfirmDown(East)))
	c.AwaitOwner("acme", West)
	proposeExpiry(c, West, "due", until, until)
	proposeExpiry(c, West, "due-later", until, until)
	Equal(c, "that a cart is left", strings.Contains(held(c, West), "due"), false)
	c.Must(West, Put("acme", "contested", "1", ""))
	c.Freeze(West)
	c.TakeOverOnADate(East, RightCalendar, nil)
	c.Thaw(West)
	c.Heal()
	c.Converge()
	Equal(c, "the refused replays", c.ReplayAll(East), "contested")
}

func TestExpiryGoesOnAfterAReseedAndALostOneIsNotFiled(t *testing.T) {
	c := withCarts(t)
	c.Must(East, together(cart(c, "first", 5*time.Second), cart(c, "kept", day)))
	c.Converge()
	disks := c.LoseInACut(func() { wantHeld(c, East, "kept") })
	c.Must(West, ClearLosses(c.Losses(West)...))
	wantHeld(c, West, "kept")
	c.HandOver(0, disks[0])
	Equal(c, "the items", len(c.Ledger(East)), 0)
	c.FailBack("acme")
	c.Must(East, cart(c, "second", 0))
	c.Converge() // or a follower that has yet to get it would pass for one that has expired it
	wantHeld(c, West, "kept")
	wantHeld(c, East, "kept")
}

func TestExpiryFreesAFullDisk(t *testing.T) {
	const total = 64 << 20
	c := withCarts(t)
	c.UseSmallDisks(total)
	until := c.Today().Add(5 * time.Minute)
	manyCarts(c, 2, until.Sub(c.Today()))
	c.Checkpoint()
	c.Run(until.Sub(c.Today()) - 5*time.Second)
	c.FillDisks(East, total, total/50)
	c.Run(2 * time.Second)
	c.Expect(pb.Code_CODE_DISK_FULL, East, cart(c, "more", 0))
	Equal(c, "the records", c.Tenant(East, "acme").Records, 1000)
	wantHeld(c, East, "")
}

// Its logs are kept so briefly that a tick is due whenever a resting shard is looked at.
func TestARestingShardExpiresRecordsBetweenItsTicks(t *testing.T) {
	c := withCarts(t, func(c *core.Config) { c.LogRetention, c.ActsLarge = time.Second, true })
	c.Must(East, cart(c, "due", time.Minute))
	c.Run(2 * time.Minute)
	Equal(c, "the records", c.Tenant(West, "acme").Records, 0)
}

func TestALostRecordExpiresWithTheOthers(t *testing.T) {
	c := withCarts(t, func(c *core.Config) { c.LogRetention = time.Second })
	c.Attend()
	until := c.Today().Add(10 * time.Minute)
	for _, key := range Stock {
		c.Must(East, Put("acme", key, fmt.Sprintf(`{"until":%d,"note":%s}`, until.Unix(), Scrambled(key)), ""))
	}
	c.Checkpoint()
	c.SpoilEverywhere("b", East, West)
	Equal(c, "the records", c.Tenant(West, "acme").Records, uint64(len(Stock)))
	c.Run(until.Sub(c.Today()) + time.Minute)
	Equal(c, "what is left", fmt.Sprint(c.Tenant(West, "acme").Records, c.Tenant(West, "acme").IndexBytes), "0 0")
	c.Converge()
}

func TestManyRecordsThatAreDueHoldUpNoOtherTenants(t *testing.T) {
	c := withCarts(t)
	c.Create("small", East)
	c.Must(East, expiring("small"))
	until := c.Today().Add(30 * time.Second)
	manyCarts(c, 20, until.Sub(c.Today()))
	c.Must(East, Put("small", "cart", fmt.Sprintf(`{"until":%d}`, until.Unix()), ""))
	for end := c.Now() + 2*time.Minute; c.Tenant(East, "small").Records > 0 && c.Now() < end; {
		c.Run(5 * time.Millisecond)
	}
	Equal(c, "that the large tenant has most of its records still", c.Tenant(East, "acme").Records > 5000, true)
	wantHeld(c, West, "")
}

func TestATenantThatIsDeletedAsItsRecordsExpireLeavesNoneOfThatToTheNext(t *testing.T) {
	c := withCarts(t, func(c *core.Config) { c.LogRetention = time.Second })
	secret := strings.Trim(Scrambled("secret"), `"`)[:40]
	c.Must(East, cart(c, secret, 5*time.Second))
	c.Converge()
	c.Cut()
	wantHeld(c, East, "")
	c.Kill(East)
	c.AwaitOwner("acme", West)
	o := c.Begin(West, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "acme"}}})
	c.BringBack(East)
	o = c.Ended(West, o, "done")
	for end := c.Now() + time.Hour; !o.GetPurged() && c.Now() < end; c.Run(10 * time.Second) {
		o = c.Must(West, GetOperation(o.Id)).GetOperation()
	}
	Equal(c, "that a disk has its key", c.OnAnyDisk(secret), false)

	c.Create("acme", West)
	c.Must(West, cart(c, "old", -day))
	c.Run(time.Minute)
	Equal(c, "the next tenant's records", held(c, East), "old")
}
