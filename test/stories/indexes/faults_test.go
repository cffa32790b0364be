package indexes

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestADefinitionOrADropIsNotAcknowledgedBeforeTheOtherRegionHasIt(t *testing.T) {
	c := shop(t)
	c.Must(East, define("seats", false, "/seat"))
	c.DropFrom(East, CarriesEntries)
	requests := []*pb.Request{define("new", false, "/seat"), define("new", false, "/seat"), drop("seats"), drop("seats")}
	responses, await := c.SendAll(c.Next(East), requests...)
	await()
	for _, response := range responses {
		Equal(c, "that its outcome is unknown", response.GetError().GetOutcomeUnknown(), true)
	}
}

func TestInACutAnIndexIsKeptButNoneIsDefined(t *testing.T) {
	c := shop(t)
	c.Must(East, define("seats", false, "/seat"))
	c.Cut()
	c.Run(10 * time.Second)
	for _, request := range []*pb.Request{define("late", false, "/seat"), drop("seats")} {
		Equal(c, "that its outcome is unknown", c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, request).GetError().OutcomeUnknown, false)
	}
	c.Must(East, seat("a", 1))
	Equal(c, "the index", listed(c, East, "seats"), "a")
	c.Heal()
	wantScan(c, "seats")
}

func TestAReplayWorksOutItsRowsAgainAndForceDoesNotPassAUniqueIndex(t *testing.T) {
	c := shop(t)
	c.Must(East, define("seats", true, "/seat"))
	c.Must(East, together(seat("moved", 1), seat("forced", 2)))
	c.Converge()
	c.Strand("acme", seat("moved", 3), seat("forced", 4), seat("clashing", 5))
	c.Poll(West, together(seat("forced", 6), seat("first", 5)), func(r *pb.Response) bool { return r.GetCommit() != nil })
	c.Must(West, define("later", false, "/seat"))
	c.BringBack(East)
	wantScan(c, "seats")

	clashing := c.ItemsFor("clashing")[0]
	Equal(c, "its conflict", clashing.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_GUARD)
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(clashing.Id))
	Equal(c, "the refused replays", c.ReplayAll(West), "forced clashing")
	c.ForceOpen("forced")
	c.Must(West, seat("first", 6))
	Equal(c, "the refused replays", c.ReplayAll(West), "")
	Equal(c, "the index", listed(c, West, "later"), "moved forced clashing first")
	c.FailBack("acme")
	wantScan(c, "seats")
	wantScan(c, "later")
}

func TestTheSurvivorFinishesABuildWhoseStepsWereStranded(t *testing.T) {
	c := shop(t, inSmallSteps)
	seatMany(c, 900)
	c.Must(East, define("seats", true, "/seat"))
	c.Cut()
	c.Run(30 * time.Second)
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, seat("twin", 1))
	c.Must(East, seat("k899", 5000))
	for _, region := range []pb.Region{East, West} {
		Equal(c, "its state in "+region.Name(), c.Tenant(region, "acme").Index("seats").State, pb.IndexBuilding)
	}
	c.Kill(East)
	c.AwaitOwner("acme", West)
	awaitState(c, West, "seats", pb.IndexReady)
	c.BringBack(East)
	wantScan(c, "seats")
}

func TestAnIndexThatWasReadyRefusesADuplicateAfterATakeover(t *testing.T) {
	c := shop(t, inSmallSteps)
	seatMany(c, 900)
	c.Must(East, define("seats", true, "/seat"))
	for end := c.Now() + time.Minute; c.Tenant(East, "acme").Index("seats").State != pb.IndexReady && c.Now() < end; {
		c.Run(time.Millisecond)
	}
	built := c.Tenant(East, "acme").IndexBytes
	c.Sever()
	c.Kill(East)
	Equal(c, "the bytes of its rows in West", c.Tenant(West, "acme").IndexBytes, built)
	c.AwaitOwner("acme", West)
	c.Poll(West, seat("twin", 1), func(r *pb.Response) bool {
		return r.GetError().GetCode() == pb.Code_CODE_PRECONDITION_FAILED
	})
	awaitState(c, West, "seats", pb.IndexReady)
}

func TestAShortBuildIsNotReadyWhileATakeoverCouldUndoIt(t *testing.T) {
	for _, records := range []int{0, 10} {
		t.Run(fmt.Sprint(records), func(t *testing.T) {
			c := shop(t)
			if records > 0 {
				seatMany(c, records)
			}
			c.Must(East, define("safe", false, "/seat"))
			Equal(c, "the state once it is answered", c.Tenant(East, "acme").Index("safe").GetState(), pb.IndexReady)
			c.Sever()
			c.Expect(pb.Code_CODE_UNAVAILABLE, East, define("seats", true, "/seat"))
			Equal(c, "the state in the cut", c.Tenant(East, "acme").Index("seats").GetState(), pb.IndexBuilding)
			c.Heal()
			awaitState(c, East, "seats", pb.IndexReady)
		})
	}
}

func TestARivalTakeoverKeepsWhatTheFirstSurvivorDefined(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	seatMany(c, 50)
	c.Converge()
	c.Sever()
	c.Freeze(East)
	epochs := c.TakeOverOnADate(West, NewYear(2030), nil)
	for _, request := range []*pb.Request{define("seats", true, "/seat"), define("dropped", false, "/seat"), drop("dropped")} {
		c.Must(West, request)
	}
	c.Freeze(West)
	c.TakeOverOnADate(East, NewYear(2030), epochs)
	Equal(c, "the indexes in East", len(c.Tenant(East, "acme").Indexes), 0)
	c.Thaw(West)
	c.Heal()
	c.Converge()
	Equal(c, "the owner", c.Tenant(East, "acme").Owner, East)
	wantScan(c, "seats")
	Equal(c, "the indexes", len(c.Tenant(West, "acme").Indexes), 1)
}

func TestAfterRivalTakeoversTheLastWordOnEachIndexStands(t *testing.T) {
	atBothLevels(t, lastWordStands)
}

func lastWordStands(t *testing.T, level func(*core.Config)) {
	c := TwoSitesWithATenantEach(t, level)
	seatMany(c, 50)
	ask := func(region pb.Region, requests ...*pb.Request) {
		for _, request := range requests {
			c.Must(region, request)
		}
	}
	ask(East, seats("dropped"), seats("dropped-and-repeated"), seats("dropped-twice"), seats("replaced"))
	c.Converge()
	c.Sever()
	c.Freeze(East)
	epochs := c.TakeOverOnADate(West, NewYear(2030), nil)
	ask(West, drop("dropped"), drop("dropped-and-repeated"), drop("dropped-twice"), seats("defined-and-dropped"))
	ask(West, drop("replaced"), define("replaced", true, "/seat"))
	c.Freeze(West)
	c.TakeOverOnADate(East, NewYear(2030), epochs)
	ask(East, seats("dropped-and-repeated"), drop("dropped-twice"), drop("defined-and-dropped"))
	c.Thaw(West)
	c.Heal()
	c.Converge()
	var left []string
	for _, x := range c.Tenant(West, "acme").Indexes {
		left = append(left, fmt.Sprint(x.Name, " ", x.Unique))
	}
	slices.Sort(left)
	Equal(c, "the indexes", fmt.Sprint(left), "[dropped-and-repeated false replaced true]")
}

func TestABuildAndADropGoOnAfterAMove(t *testing.T) {
	c := shop(t, inSmallSteps)
	seatMany(c, 900)
	c.Must(East, define("seats", false, "/seat"))
	c.Done(East, c.Begin(East, Move(West, "acme")), 1)
	wantScan(c, "seats")
	c.Must(West, drop("seats"))
	c.Done(West, c.Begin(West, Move(East, "acme")), 1)
	c.Eventually("its rows are gone", func() bool { return c.Tenant(West, "acme").IndexBytes == 0 })
	c.Converge()
}

func TestAReseedBringsTheIndexes(t *testing.T) {
	c := shop(t, func(c *core.Config) { c.LogRetention = time.Second })
	seatMany(c, 100)
	c.Must(East, define("seats", true, "/seat"))
	c.Checkpoint()
	c.RestartWith(East, nil)
	c.Attend()
	c.AwaitOwner("acme", West)
	wantScan(c, "seats")
	c.FailBack("acme")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, seat("new", 7))
}

func TestABuildWaitsForRoomOnTheDisks(t *testing.T) {
	const total = 64 << 20
	c := shop(t, func(c *core.Config) { c.UndoStepEntries = 1 })
	c.UseSmallDisks(total)
	seatMany(c, 900)
	c.Checkpoint()
	c.Submit(East, define("seats", false, "/seat"))
	c.Run(10 * time.Millisecond)
	c.FillDisks(East, total, total/50)
	c.Run(2 * time.Second)
	built := c.Tenant(East, "acme").IndexBytes
	c.Run(10 * time.Second)
	held := c.Tenant(East, "acme")
	Equal(c, "its state", fmt.Sprint(held.Index("seats").State, held.IndexBytes), fmt.Sprint(pb.IndexBuilding, built))
	c.Expect(pb.Code_CODE_DISK_FULL, East, define("more", false, "/seat"))
	c.ClearDisks(East)
	wantScan(c, "seats")
}

func TestABuildLeavesTheLastRoomToOthersAndItsIndexCanBeDroppedFromAFullDisk(t *testing.T) {
	const total = 64 << 20
	c := shop(t)
	c.UseSmallDisks(total)
	seatMany(c, 900)
	c.Must(East, seats("built"))
	awaitState(c, East, "built", pb.IndexReady)
	c.Checkpoint()
	leader, _ := c.LeaderOf(East, "acme")
	inLastRoom := func() (in bool) {
		leader.Core.Replicas(func(s *shard.Shard) bool {
			space := s.Space()
			in = !space.Full && space.Room.Writes < space.Kept*3/4
			return false
		})
		return in
	}
	for free := int64(total / 3); !inLastRoom() && free > 0; free -= total / 128 {
		c.FillDisks(East, total, free)
		c.Run(2 * time.Second)
	}
	c.Must(East, seats("waits"))
	c.Run(5 * time.Second)
	Equal(c, "its state", c.Tenant(East, "acme").Index("waits").State, pb.IndexBuilding)

	c.FillDisks(East, total, total/50)
	c.Run(2 * time.Second)
	c.Expect(pb.Code_CODE_DISK_FULL, East, seat("more", 1))
	c.Insist(East, drop("built"), "")
	c.Insist(East, drop("waits"), "")
	c.Eventually("the rows are gone", func() bool { return c.Tenant(East, "acme").IndexBytes == 0 })
}

// stockedWithSeats has records a to e, whose documents can be spoilt, in the seats 1 to 5.
func stockedWithSeats(t *testing.T) *Cluster {
	c := shop(t, func(c *core.Config) { c.LogRetention = time.Second })
	c.Attend()
	for i, key := range Stock {
		c.Must(East, seat(key, fmt.Sprintf(`%d,"note":%s`, i+1, Scrambled(key))))
	}
	return c
}

func TestReplacingALostRecordRemovesItsRows(t *testing.T) {
	c := stockedWithSeats(t)
	c.Must(East, define("unique", true, "/seat"))
	c.Must(East, define("plain", false, "/seat"))
	c.Checkpoint()
	c.SpoilEverywhere("a", East, West)
	c.SpoilEverywhere("b", East, West)
	Equal(c, "the damaged key", c.Expect(pb.Code_CODE_UNAVAILABLE, East, query("plain")).GetError().DamagedKey, "a")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, seat("new", 1))
	c.Insist(East, seat("a", 9), "")
	c.Insist(East, Put("acme", "b", "", ""), "")
	c.Must(East, together(seat("new", 1), seat("newer", 2)))
	wantScan(c, "unique")
	wantScan(c, "plain")
}

func TestABuildThatMeetsALostRecordFailsAndStopsNothing(t *testing.T) {
	c := stockedWithSeats(t)
	c.Checkpoint()
	c.SpoilEverywhere("c", East, West)
	c.Insist(East, define("seats", false, "/seat"), "")
	Equal(c, "the keys to blame", fmt.Sprint(awaitState(c, East, "seats", pb.IndexFailed).Keys), "[c]")
	c.Insist(East, seat("c", 3), "")
	c.Must(East, drop("seats"))
	c.Must(East, define("seats", false, "/seat"))
	wantScan(c, "seats")
}

func TestAnIndexReadsDocumentsThatBringADictionaryAndOutlivesItsLoss(t *testing.T) {
	c := Stocked(t)
	c.Must(East, define("buyers", true, "/oldquantityold"))
	c.ShareDictionary("old")
	wantScan(c, "buyers")
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	for _, n := range c.EveryNode() {
		c.SpoilText(n, "oldwarehouse")
	}
	c.StopFor(time.Second, c.Crash, East, West) // Every node has it in memory.
	c.Poll(East, Get("acme", "old7", ""), func(r *pb.Response) bool { return strings.Contains(r.GetError().GetDetail(), "damaged") })
	c.Insist(East, Put("acme", "old7", Shaped("old", 1000), ""), "")
	c.Insist(East, Put("acme", "new", Shaped("old", 7), ""), "")
	q := query("buyers")
	q.GetList().Start, q.GetList().Latest = new("2000000"), true
	Equal(c, "the index", keysOf(c.Must(East, q).GetList()), "old7")
}

func TestADeletedTenantLeavesNoIndexBehind(t *testing.T) {
	c := shop(t, inSmallSteps, func(c *core.Config) { c.LogRetention = time.Second })
	secret := Scrambled("secret")
	seatMany(c, 900)
	c.Must(East, seat("a", secret))
	c.Must(East, define("seats", true, "/seat"))
	c.Must(East, define("building", false, "/seat"))
	deletion := &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "acme"}}}
	o := c.Ended(East, c.Begin(East, deletion), "done")
	c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, query("seats"))
	for end := c.Now() + time.Hour; !o.GetPurged() && c.Now() < end; c.Run(10 * time.Second) {
		o = c.Must(East, GetOperation(o.Id)).GetOperation()
	}
	Equal(c, "that a disk has its values", c.OnAnyDisk(strings.Trim(secret, `"`)), false)

	c.Create("acme", East)
	Equal(c, "the next tenant's indexes", len(c.Tenant(East, "acme").Indexes), 0)
	c.Must(East, define("seats", true, "/seat"))
	c.Must(East, seat("b", 1))
	wantScan(c, "seats")
}

func TestIndexesWaitForTheUpgrade(t *testing.T) {
	c := shop(t, BeforeUpgrade)
	seatMany(c, 50)
	creation := Creation("newco", East)
	creation.GetCreateTenant().Indexes = []*pb.NamedIndex{{Name: "x", Definition: &pb.IndexDefinition{Fields: []string{"/x"}}}}
	for _, request := range []*pb.Request{define("seats", false, "/seat"), drop("seats"), query("seats"), creation, expiring("acme")} {
		for _, n := range c.Nodes[East] {
			Equal(c, "the refusal", c.DoAt(n, request.CloneVT()).GetError().GetCode(), pb.Code_CODE_CONFLICT)
		}
	}
	c.Upgrade()
	c.Insist(West, define("seats", false, "/seat"), "")
	wantScan(c, "seats")
}

func TestExpiryGoesOnWhileABacklogDrains(t *testing.T) {
	c := withCarts(t)
	c.Converge()
	c.Cut()
	fill(c, "acme", 400)
	c.NarrowLink(50_000)
	c.Heal()
	for range 3 {
		c.Must(East, cart(c, "due", 0))
		for end := c.Now() + time.Minute; c.Tenant(East, "acme").Records > 400*100 && c.Now() < end; {
			c.Run(time.Second)
		}
		Equal(c, "the records", c.Tenant(East, "acme").Records, 400*100)
	}
	Equal(c, "that a backlog is left", c.Status(East).Link.BacklogEvents > 3, true)
}
