// Package indexes tells of secondary indexes.
package indexes

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// inSmallSteps makes a build take a while.
func inSmallSteps(c *core.Config) { c.UndoStepEntries = 3 }

func shop(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := NewCluster(t, append(configure, WithOneLog)...)
	c.Create("acme", East)
	c.Converge()
	return c
}

func define(name string, unique bool, fields ...string) *pb.Request {
	put := &pb.PutIndexRequest{Tenant: "acme", Name: name, Definition: &pb.IndexDefinition{Fields: fields, Unique: unique}}
	return &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}}
}

func drop(name string) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeleteIndex{DeleteIndex: &pb.DeleteIndexRequest{Tenant: "acme", Name: name}}}
}

func query(name string) *pb.Request {
	return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Index: &name, Limit: limits.PageItems}}}
}

// seat puts a record with that field, and returns its request.
func seat(key string, n any) *pb.Request { return Put("acme", key, fmt.Sprintf(`{"seat":%v}`, n), "") }

func together(puts ...*pb.Request) *pb.Request {
	for _, put := range puts[1:] {
		puts[0].GetCommit().Ops = append(puts[0].GetCommit().Ops, put.GetCommit().Ops...)
	}
	return puts[0]
}

// seatMany puts the records k000 and so on, in descending seats.
func seatMany(c *Cluster, count int) {
	var puts []*pb.Request
	for i := range count {
		puts = append(puts, seat(fmt.Sprintf("k%03d", i), count-i))
	}
	c.Must(East, together(puts...))
}

func keysOf(page *pb.ListResponse) string {
	var keys []string
	for _, r := range page.GetItems() {
		keys = append(keys, r.Key)
	}
	return strings.Join(keys, " ")
}

// listed returns the keys of a whole index, after the latest write.
func listed(c *Cluster, region pb.Region, name string) string {
	c.Helper()
	q := query(name)
	q.GetList().Latest = true
	return keysOf(c.Must(region, q).GetList())
}

func awaitState(c *Cluster, region pb.Region, name, state string) *pb.Index {
	c.Helper()
	c.Eventually("the index is "+state, func() bool { return c.Tenant(region, "acme").Index(name).GetState() == state })
	return c.Tenant(region, "acme").Index(name)
}

// wantScan demands that an index of one numeric field comes to equal a scan of the records, in both regions.
func wantScan(c *Cluster, name string) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		field := awaitState(c, region, name, pb.IndexReady).Fields[0][1:]
		c.Converge()
		list := query(name)
		list.GetList().Index = nil
		scan, values := c.Must(region, list).GetList(), map[string]float64{}
		scan.Items = slices.DeleteFunc(scan.Items, func(r *pb.Record) bool {
			var document map[string]any
			json.Unmarshal(r.Value, &document)
			value, has := document[field].(float64)
			values[r.Key] = value
			return !has
		})
		slices.SortStableFunc(scan.Items, func(a, b *pb.Record) int { return cmp.Compare(values[a.Key], values[b.Key]) })
		Equal(c, "the index in "+region.Name(), keysOf(c.Must(region, query(name)).GetList()), keysOf(scan))
	}
}

func TestAnIndexFollowsPutsMergesAddsAndDeletes(t *testing.T) {
	c := shop(t)
	c.Must(East, together(seat("a", 3), seat("b", 1), seat("c", "[2]"), Put("acme", "d", "7", "")))
	Equal(c, "that it is new", c.Must(West, define("seats", false, "/seat")).GetPutIndex().Created, true)
	Equal(c, "that a repeat is new", c.Must(East, define("seats", false, "/seat")).GetPutIndex().Created, false)
	c.Expect(pb.Code_CODE_CONFLICT, East, define("seats", true, "/seat"))
	Equal(c, "the index", listed(c, West, "seats"), "b a")

	edits := together(seat("c", 0), seat("e", 9), seat("e", 2), Put("acme", "a", "", ""))
	edits.GetCommit().Ops[0].Merge = true
	edits.GetCommit().Ops = append(edits.GetCommit().Ops, &pb.Op{Key: "b", Add: &pb.Add{Path: "/seat", By: 4}})
	c.Must(East, edits)
	c.Must(East, together(seat("f", 8), seat("f", 3)))
	Equal(c, "the index", listed(c, East, "seats"), "c e f b")
	wantScan(c, "seats")

	c.Must(West, drop("seats"))
	c.Must(West, drop("seats"))
	c.Expect(pb.Code_CODE_NOT_FOUND, East, query("seats"))
	Equal(c, "the bytes of its rows", c.Tenant(East, "acme").IndexBytes, 0)
}

func TestAQueryPagesThroughItsRangeInEitherDirection(t *testing.T) {
	c := shop(t)
	c.Must(East, define("x", false, "/state", "/at"))
	for key, document := range map[string]string{
		"a": `"open","at":10`, "b": `"open","at":9.5`, "c": `"open","at":1e1`, "d": `"open","at":"late"`, "e": `"open","at":null`,
		"f": `"opened","at":1`, "g": `"open"`, "h": `"op\u0065n","at":-3`,
	} {
		c.Must(East, Put("acme", key, `{"state":`+document+`}`, ""))
	}
	c.Converge()
	for want, q := range map[string]*pb.ListRequest{
		"e h b a c d f": {},
		"d c a b h e":   {Eq: new(`["open"]`), Reverse: true},
		"b a c":         {Eq: new(`["open"]`), Start: new("0"), End: new(`""`)},
		"b h":           {Eq: new(`["open"]`), Start: new("-3"), End: new("10.0"), Reverse: true},
		"a c":           {Eq: new(`["open", 10]`)},
		"f":             {Start: new(`"open "`)},
		"":              {Start: new("2"), End: new("1")},
	} {
		q.Tenant, q.Index, q.Limit = "acme", new("x"), 2
		var pages []string
		for more := true; more; more = q.Cursor != "" {
			page := c.Must(East, &pb.Request{Body: &pb.Request_List{List: q.CloneVT()}}).GetList()
			pages, q.Cursor = append(pages, keysOf(page)), page.Next
		}
		Equal(c, fmt.Sprint("the answer to ", q), strings.Join(pages, " "), want)
	}
	tooMany := query("x")
	tooMany.GetList().Eq, tooMany.GetList().Start = new(`["open", 1]`), new("1")
	c.Expect(pb.Code_CODE_INVALID, East, tooMany)
}

func TestASnapshotOfAnIndexOutlastsWritesAndNoCursorPassesForAnotherIndexs(t *testing.T) {
	c := shop(t)
	seatMany(c, 4)
	c.Must(East, define("seats", false, "/seat"))
	c.Converge()
	q := query("seats")
	q.GetList().Snapshot, q.GetList().Limit = true, 2
	q.GetList().Cursor = c.Must(East, q.CloneVT()).GetList().Next
	c.Must(East, together(seat("k000", 0), Put("acme", "k001", "", "")))
	Equal(c, "the second page", keysOf(c.Must(East, q).GetList()), "k001 k000")

	q = query("seats")
	q.GetList().Limit = 1
	q.GetList().Cursor = c.Must(East, q.CloneVT()).GetList().Next
	c.Must(East, drop("seats"))
	c.Must(East, define("seats", false, "/other"))
	c.Converge()
	c.Expect(pb.Code_CODE_INVALID, East, q)
}

func TestAUniqueIndexJudgesACommitByItsOutcome(t *testing.T) {
	c := shop(t)
	c.Must(East, define("seats", true, "/seat"))
	c.Must(East, together(seat("a", 1), seat("b", 2)))
	c.Must(East, together(seat("a", 2), seat("b", 1)))
	c.Must(East, together(seat("c", 1), Put("acme", "b", "", "")))
	for _, refused := range []*pb.Request{together(seat("x", 5), seat("y", "2.0")), together(seat("x", 5), seat("y", 5))} {
		failed := c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, refused).GetError().Failed
		Equal(c, "what failed", fmt.Sprintln(len(failed), failed[0].Op, failed[0].Key, failed[0].Reason), "1 1 y unique\n")
	}
	Equal(c, "the index", listed(c, East, "seats"), "c a")
}

func TestABuildThatMeetsTheSameValuesFailsAndRefusesNoWrite(t *testing.T) {
	c := shop(t, inSmallSteps)
	seatMany(c, 100)
	c.Must(East, seat("k099", 100))
	c.Must(East, define("seats", true, "/seat"))
	Equal(c, "the keys to blame", fmt.Sprint(awaitState(c, West, "seats", pb.IndexFailed).Keys), "[k000 k099]")
	c.Expect(pb.Code_CODE_CONFLICT, East, query("seats"))
	c.Must(East, seat("k001", 100))
	c.Eventually("its rows are gone", func() bool { return c.Tenant(West, "acme").IndexBytes == 0 })

	c.Must(East, together(seat("k001", -1), seat("k099", -2)))
	c.Must(East, drop("seats"))
	c.Must(East, define("seats", true, "/seat"))
	wantScan(c, "seats")
}

func TestWritesGoOnOnBothSidesOfABuild(t *testing.T) {
	c := shop(t, inSmallSteps)
	seatMany(c, 900)
	Equal(c, "its state", c.Must(East, define("seats", true, "/seat")).GetPutIndex().Index.State, pb.IndexBuilding)
	c.Expect(pb.Code_CODE_CONFLICT, East, query("seats"))
	for i := range 5 {
		c.Must(East, together(seat(fmt.Sprintf("k%03d", i), 1000+i), seat(fmt.Sprintf("k%03d", 899-i), 2000+i)))
	}
	Equal(c, "its state", c.Tenant(East, "acme").Index("seats").State, pb.IndexBuilding)
	wantScan(c, "seats")
}

func TestLimitsOfIndexes(t *testing.T) {
	c := shop(t)
	for i := range limits.Indexes {
		c.Must(East, define(fmt.Sprint("x", i), false, "/seat"))
	}
	c.Expect(pb.Code_CODE_CONFLICT, East, define("another", false, "/seat"))
	longest := `"` + strings.Repeat("x", limits.IndexedBytes) + `"`
	c.Must(East, seat("a", longest))
	c.Expect(pb.Code_CODE_TOO_LARGE, East, seat("b", `"x`+longest[1:]))
	var puts []*pb.Request
	for i := range limits.CommitOps {
		puts = append(puts, seat(fmt.Sprint("a long key, ", i), longest))
	}
	c.Expect(pb.Code_CODE_TOO_LARGE, East, together(puts...))

	c.Must(East, Put("acme", "c", `{"note":"x`+longest[1:]+"}", ""))
	c.Must(East, drop("x0"))
	Equal(c, "the keys to blame", fmt.Sprint(c.Must(East, define("notes", false, "/note")).GetPutIndex().Index.Keys), "[c]")
}

func TestRowsCountTowardTheQuota(t *testing.T) {
	c := shop(t)
	c.Must(East, define("seats", false, "/seat"))
	c.Must(East, seat("a", 1))
	held := c.Tenant(East, "acme")
	c.Must(East, SetQuota("acme", new(2*held.Bytes+held.IndexBytes)))
	c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, East, seat("b", 2))
	c.Must(East, Put("acme", "b", `{"none":2}`, ""))
	Equal(c, "the state of another", c.Must(East, define("more", false, "/seat")).GetPutIndex().Index.State, pb.IndexFailed)
}

func TestATenantIsCreatedWithItsIndexesInEitherRegion(t *testing.T) {
	c := NewCluster(t)
	for i, home := range []pb.Region{East, West, East, West} {
		creation := Creation(fmt.Sprint("t", i), home)
		creation.GetCreateTenant().Indexes = []*pb.NamedIndex{
			{Name: "seats", Definition: &pb.IndexDefinition{Fields: []string{"/seat"}, Unique: true}},
			{Name: "names", Definition: &pb.IndexDefinition{Fields: []string{"/name"}}},
		}
		for _, region := range []pb.Region{East, West} {
			made := c.Must(region, creation.CloneVT()).GetCreateTenant().Tenant
			Equal(c, "its indexes", made.Indexes[0].Name+" "+made.Indexes[1].State, "names ready")
			Equal(c, "their number in the other region", len(c.Tenant(region.Other(), made.Name).Indexes), 2)
		}
	}
}
