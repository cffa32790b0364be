package ordering

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func latest(key string) *pb.Request {
	request := Get("acme", key, "")
	request.GetGet().Latest = true
	return request
}

func firstPage() *pb.Request {
	return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Limit: 1, Snapshot: true}}}
}

func pageAfter(page *pb.Response) *pb.Request {
	request := firstPage()
	request.GetList().Cursor = page.GetList().Next
	return request
}

func TestEveryNodeReadsTheLatestWrite(t *testing.T) {
	c := shop(t)
	c.SlowTopic(East, machine.TopicMirror, 300*time.Millisecond)
	for i, n := range c.EveryNode() {
		c.Must(East, Put("acme", "a", fmt.Sprint(i), ""))
		Equal(c, "what "+n.Name+" read", string(c.DoAt(n, latest("a")).GetGet().GetValue()), fmt.Sprint(i))
	}
}

func TestAFollowerThatIsBehindGivesNoOldAnswerAsTheLatest(t *testing.T) {
	c := shop(t)
	leader, others := c.LeaderOf(East, "acme")
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(time.Second)
	behind := []*Node{others[0]}
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(behind, from) || IsAt(behind, to) }
	Equal(c, "the write was made", c.DoAt(leader, Put("acme", "a", "2", "")).GetCommit() != nil, true)
	Equal(c, "a plain read", string(c.DoAt(others[0], Get("acme", "a", "")).GetGet().GetValue()), "1")
	Equal(c, "the latest was refused", c.DoAt(others[0], latest("a")).GetError().GetCode().Passing(), true)
}

func TestOnlyTheOwnersSideOfACutHasTheLatest(t *testing.T) {
	c := shop(t)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, latest("a"))
	began := c.Now()
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, latest("a"))
	Equal(c, "the refusal came at once", c.Now()-began < 100*time.Millisecond, true)
}

func TestARegionThatWasTakenOverHasNoLatest(t *testing.T) {
	c := shop(t)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Insist(West, Put("acme", "a", "2", ""), "")
	for _, n := range c.Nodes[East] {
		Equal(c, "the answer of "+n.Name, c.DoAt(n, latest("a")).GetError().GetCode(), pb.Code_CODE_FENCED)
	}
	Equal(c, "what West read", string(c.Must(West, latest("a")).GetGet().Value), "2")
}

func TestASnapshotIsFollowedFromEveryNodeWhileItsTenantIsWritten(t *testing.T) {
	c := shop(t)
	putAll := func(value string) {
		for i := range 7 {
			c.Must(East, Put("acme", fmt.Sprintf("é/%d", i), value, ""))
		}
	}
	putAll("1")
	first := firstPage()
	first.GetList().Latest = true
	page := c.Must(West, first)
	seq := page.GetList().Seq
	putAll("2")
	c.Converge()
	for i, n := range c.EveryNode() {
		page = c.DoAt(n, pageAfter(page))
		if list := page.GetList(); len(list.GetItems()) != 1 || list.Seq != seq {
			t.Fatalf("%s gave %v", n.Name, page)
		}
		item := page.GetList().Items[0]
		Equal(c, "the record", item.Key+"="+string(item.Value), fmt.Sprintf("é/%d=1", i+1))
	}
	Equal(c, "the last cursor", page.GetList().Next, "")
}

func TestASnapshotThatWasLeftIsTrimmedOnceItsTenantIsWritten(t *testing.T) {
	c := shop(t)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("acme", "b", "1", ""))
	c.Converge()
	page := c.Must(East, firstPage())
	c.Run(2 * limits.MomentIdle)
	c.Must(East, pageAfter(page))
	c.Must(East, Put("acme", "b", "2", ""))
	c.Converge()
	c.Expect(pb.Code_CODE_TRIMMED, East, pageAfter(page))
}

func TestASnapshotThatWasReadToItsEndMakesRoomForTheNext(t *testing.T) {
	c := shop(t)
	asShop := c.TokenOf(East, "shop", "acme")
	leader, _ := c.LeaderOf(East, "acme")
	read := func(request *pb.Request) *pb.Response {
		page := c.DoAt(leader, asShop(request))
		if page.GetList() == nil {
			t.Fatalf("a page was answered with %v", page)
		}
		return page
	}
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("acme", "b", "first", ""))
	unfinished := read(firstPage()) // It shares its moment with the first of the others.
	for i := range 20 {
		read(pageAfter(read(firstPage())))
		c.Must(East, Put("acme", "b", fmt.Sprint(i), ""))
	}
	Equal(c, "the record", string(read(pageAfter(unfinished)).GetList().Items[0].Value), "first")
}

func TestALaterPageIsNotToldOfAnothersStrandedWrite(t *testing.T) {
	c := shop(t)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	c.Cut()
	c.Must(East, Put("acme", "b", "1", ""))
	page := c.DoAt(c.Leader(East, 0), firstPage())
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_TRIMMED, West, pageAfter(page))
	c.BringBack(East)
	c.Expect(pb.Code_CODE_TRIMMED, East, pageAfter(page))
}

func TestATenantsFifthSnapshotReplacesItsIdlest(t *testing.T) {
	c := shop(t)
	asShop := c.TokenOf(East, "shop", "acme")
	leader, _ := c.LeaderOf(East, "acme")
	c.Must(East, Put("acme", "a", "1", ""))
	var pages []*pb.Response
	for i := range 5 {
		c.Must(East, Put("acme", "b", fmt.Sprint(i), ""))
		pages = append(pages, c.DoAt(leader, asShop(firstPage())))
		Equal(c, "the first page's error", pages[i].GetError(), nil)
	}
	Equal(c, "the oldest", c.DoAt(leader, asShop(pageAfter(pages[0]))).GetError().GetCode(), pb.Code_CODE_TRIMMED)
	Equal(c, "the next oldest", c.DoAt(leader, asShop(pageAfter(pages[1]))).GetError(), nil)
}

func TestOneTenantsSnapshotsEndNoneOfAnothers(t *testing.T) {
	c := shop(t)
	c.Create("busy", East)
	leader, _ := c.LeaderOf(East, "acme")
	for _, tenant := range []string{"acme", "busy"} {
		c.Must(East, Put(tenant, "a", "1", ""))
		c.Must(East, Put(tenant, "b", "1", ""))
	}
	page := c.DoAt(leader, firstPage())
	c.Must(East, Put("acme", "b", "2", ""))
	c.Run(5 * time.Second)
	ofBusy, refused := firstPage(), false
	ofBusy.GetList().Tenant = "busy"
	for i := 0; !refused; i++ {
		if i == 10_000 {
			t.Fatal("the busy tenant never ran out of room")
		}
		c.DoAt(leader, Put("busy", "z", Noise(i, 100_000), ""))
		refused = c.DoAt(leader, ofBusy).GetError() != nil
	}
	Equal(c, "the later page's error", c.DoAt(leader, pageAfter(page)).GetError(), nil)
	Equal(c, "a new snapshot's error", c.DoAt(leader, firstPage()).GetError(), nil)
}
