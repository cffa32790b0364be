package indexes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func keyed(key string, request *pb.Request) *pb.Request {
	if put := request.GetPutIndex(); put != nil {
		put.IdempotencyKey = &key
	} else {
		request.GetDeleteIndex().IdempotencyKey = &key
	}
	return request
}

// seats defines a plain index of the field that seat puts.
func seats(name string) *pb.Request { return define(name, false, "/seat") }

// creationWith creates a tenant, and has the indexes that some other requests define.
func creationWith(key, tenant string, home pb.Region, definitions ...*pb.Request) *pb.Request {
	creation := CreationUnder(key, tenant, home)
	for _, request := range definitions {
		put := request.GetPutIndex()
		named := &pb.NamedIndex{Name: put.Name, Definition: put.Definition}
		creation.GetCreateTenant().Indexes = append(creation.GetCreateTenant().Indexes, named)
	}
	return creation
}

func mustAll(c *Cluster, region pb.Region, requests ...*pb.Request) {
	c.Helper()
	for _, request := range requests {
		c.Must(region, request)
	}
}

// wantIndexes takes each index's name, followed by "!" if it is unique, and by its state unless it is ready.
func wantIndexes(c *Cluster, tenant, want string) {
	c.Helper()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		var shown []string
		for _, x := range c.Tenant(region, tenant).Indexes {
			text := x.Name
			if x.Unique {
				text += "!"
			}
			if x.State != pb.IndexReady {
				text += ":" + x.State
			}
			shown = append(shown, text)
		}
		Equal(c, "the indexes in "+region.Name(), strings.Join(shown, " "), want)
	}
}

func TestTheRepeatOfAKeyedRequestUndoesNoLaterOne(t *testing.T) {
	c := shop(t)
	c.Must(East, seats("known"))
	repeated := func() []*pb.Request {
		return []*pb.Request{
			keyed("defines", seats("new")), keyed("finds", seats("known")), keyed("drops", drop("absent")),
			creationWith("creates", "acme", East, seats("declared")),
			creationWith("creates", "bolt", West, seats("first")),
		}
	}
	mustAll(c, East, repeated()...)
	dropFirst := drop("first")
	dropFirst.GetDeleteIndex().Tenant = "bolt"
	mustAll(c, East, drop("new"), drop("known"), drop("declared"), seats("absent"), dropFirst)
	mustAll(c, West, repeated()...)
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, East, keyed("defines", drop("new")))
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, East, keyed("defines", define("new", true, "/seat")))

	c.Kill(East)
	c.AwaitOwner("acme", West)
	mustAll(c, West, repeated()...)
	c.BringBack(East)
	wantIndexes(c, "acme", "absent")
	wantIndexes(c, "bolt", "")
}

func TestTheKeyOfAnUndoneDefinitionIsUndoneToo(t *testing.T) {
	c := shop(t)
	c.DropFrom(East, CarriesEntries)
	for _, key := range []string{"first", "second"} {
		Equal(c, "that its outcome is unknown", c.Do(East, keyed(key, seats("x"))).GetError().GetOutcomeUnknown(), true)
	}
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.BringBack(East)
	wantIndexes(c, "acme", "")
	for _, key := range []string{"first", "second"} {
		Equal(c, "that the retry defines it", c.Must(West, keyed(key, seats("x"))).GetPutIndex().Created, true)
		c.Must(West, drop("x"))
	}
}

func TestACreationDefinesAllItsIndexesOrNone(t *testing.T) {
	atBothLevels(t, func(t *testing.T, level func(*core.Config)) {
		c := shop(t, level)
		c.Must(East, seats("status"))
		var many []*pb.Request
		for i := range 8 {
			many = append(many, seats(fmt.Sprint("many-", i)))
		}
		for _, region := range []pb.Region{East, West} {
			for _, refused := range [][]*pb.Request{{expiring("acme"), define("status", true, "/seat")}, many} {
				creation := creationWith("k", "acme", East, refused...)
				refusal := c.Expect(pb.Code_CODE_CONFLICT, region, creation).GetError()
				Equal(c, "that its outcome is unknown", refusal.OutcomeUnknown, false)
			}
		}
		wantIndexes(c, "acme", "status")
		for _, home := range []pb.Region{East, West} {
			made := c.Must(East, creationWith("k", home.Name(), home, many...)).GetCreateTenant()
			Equal(c, "the indexes in the answer", len(made.Tenant.Indexes), len(many))
			Equal(c, "the indexes at the owner", len(c.Tenant(home, home.Name()).Indexes), len(many))
		}
	})
}

func TestWhatBothRegionsHaveCanBeRepeatedInACut(t *testing.T) {
	c := shop(t, AtPreviousLevel)
	c.Must(East, seats("older"))
	c.Upgrade()
	c.Insist(East, seats("newer"), "")
	c.DropFrom(East, CarriesEntries)
	c.Do(East, seats("caught"))
	c.Cut()
	c.Run(10 * time.Second)
	c.Must(East, seat("a", 1))
	for range 2 {
		mustAll(c, East, seats("older"), keyed("in-the-cut", seats("newer")))
		c.Must(East, creationWith("k", "acme", East, seats("older"), seats("newer")))
	}
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, seats("caught"))
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, creationWith("k", "acme", East, seats("older"), seats("new")))
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.BringBack(East)
	mustAll(c, West, drop("newer"), keyed("in-the-cut", seats("newer")))
	wantIndexes(c, "acme", "older")
}

func TestASnapshotOfARedefinedIndexCanBeReadToItsEnd(t *testing.T) {
	c := shop(t)
	for i, key := range []string{"a", "b", "c"} {
		c.Must(East, seat(key, fmt.Sprintf(`%d,"row":%d`, i, -i)))
	}
	pageAfter := func(cursor string) *pb.ListResponse {
		q := query("x")
		q.GetList().Snapshot, q.GetList().Latest, q.GetList().Limit, q.GetList().Cursor = true, true, 2, cursor
		return c.Must(East, q).GetList()
	}
	c.Must(East, seats("x"))
	earlier := pageAfter("")
	mustAll(c, East, drop("x"), define("x", false, "/row"))
	later := pageAfter("")
	Equal(c, "the later snapshot", keysOf(later)+" "+keysOf(pageAfter(later.Next)), "c b a")
	Equal(c, "the earlier snapshot", keysOf(earlier)+" "+keysOf(pageAfter(earlier.Next)), "a b c")
}

func TestThePageOfAnIndexHasATokenThatNoEarlierDefinitionServes(t *testing.T) {
	c := shop(t)
	c.Must(East, together(seat("a", `1,"row":2`), seat("b", `2,"row":1`)))
	c.Must(East, seats("x"))
	c.Converge()
	leader, followers := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == followers[0].Peer }
	for _, request := range []*pb.Request{drop("x"), define("x", false, "/row")} {
		Equal(c, "the refusal", c.DoAt(leader, request).GetError(), nil)
	}
	page := c.DoAt(leader, query("x")).GetList()
	Equal(c, "the page", keysOf(page), "b a")
	later := query("x")
	later.GetList().After = &page.Token
	answers, await := c.SendAll(followers[0], later)
	c.Run(100 * time.Millisecond)
	c.Heal()
	await()
	Equal(c, "the page at a follower that was behind", keysOf(answers[0].GetList()), "b a")
}

func TestAChangeOfAnIndexHasATokenThatNoEarlierDefinitionServes(t *testing.T) {
	c := shop(t)
	c.Must(East, together(seat("a", `1,"row":2`), seat("b", `2,"row":1`)))
	c.Must(East, seats("x"))
	c.Converge()
	leader, followers := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == followers[0].Peer }
	dropped := c.DoAt(leader, drop("x")).GetDone().GetMade()
	redefinition := keyed("k", define("x", false, "/row"))
	defined := c.DoAt(leader, redefinition).GetPutIndex().GetMade()
	Equal(c, "the seqs", fmt.Sprint(dropped.GetSeq(), defined.GetSeq()), "2 2")
	Equal(c, "the next write's seq", c.DoAt(leader, seat("c", `3,"row":3`)).GetCommit().GetSeq(), 2)
	repeat := c.DoAt(leader, redefinition).GetPutIndex().GetMade()
	Equal(c, "the repeat's seq", repeat.GetSeq(), 2)

	var queries []*pb.Request
	for _, made := range []*pb.CommitResponse{dropped, defined, repeat} {
		queries = append(queries, query("x"))
		queries[len(queries)-1].GetList().After = &made.Token
	}
	answers, await := c.SendAll(followers[0], queries...)
	c.Run(100 * time.Millisecond)
	c.Heal()
	await()
	for _, answer := range answers {
		Equal(c, "the page at a follower that was behind", keysOf(answer.GetList()), "b a c")
	}
}

func TestADefinitionThatOnlyLostDisksHadReturnsWithThem(t *testing.T) {
	knownissue.Expect(t, 2450, "the indexes in east is , want x")
	c := shop(t)
	c.Attend()
	disks := c.LoseInBothRegions(func() { c.Must(East, seats("x")) })
	c.HandOver(0, disks[0])
	wantIndexes(c, "acme", "x")
}

func TestAKeyedRepeatChangesNothingBeforeTheUpgradeIsFinished(t *testing.T) {
	knownissue.Expect(t, 2451, "the indexes in east is x, want")
	c := shop(t, AtPreviousLevel)
	mustAll(c, East, keyed("k", seats("x")), drop("x"), keyed("k", seats("x")))
	wantIndexes(c, "acme", "")
}
