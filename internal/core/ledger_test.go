package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func creation(tenant string, home pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: home}}}
}

func force(id string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Force: true}}}
}

// strandTenant has East create a tenant and write it, all of which is stranded. East is left dead.
func (c *cluster) strandTenant() (name string) {
	for i := 0; name == "" || pb.ShardOf(name, 2) != 0; i++ { // East may create the tenants of shard 0 in a cut
		name = fmt.Sprint("new-", i)
	}
	c.create("acme", east)
	c.strand("acme", creationUnder("sign-up", name, east), put(name, "a", "1", ""), put(name, "a", "2", ""), put(name, "b", "1", ""))
	c.eventually("every shard is taken over", func() bool { return c.status(west).Shards[0].Term == 2 })
	return name
}

// outline gives each item's state, or its conflict if it has one.
func (c *cluster) outline() string {
	c.converge()
	var words [2][]string
	for i, region := range []pb.Region{east, west} {
		for _, item := range c.ledger(region) {
			words[i] = append(words[i], strings.TrimSpace(item.State.Name()+" "+item.Conflict.Name()))
		}
	}
	equal(c, "West's ledger", fmt.Sprint(words[1]), fmt.Sprint(words[0]))
	return strings.Join(words[0], ", ")
}

func TestAStrandedTenantComesBackWithItsWrites(t *testing.T) {
	c := newCluster(t)
	name := c.strandTenant()
	c.bringBack(east)
	equal(c, "the ledger", c.outline(), "open, open earlier, open earlier, open earlier")
	items := c.ledger(east)
	equal(c, "the first item", fmt.Sprint(items[0].Kind, " ", items[0].Home.Name()), "creation east")
	c.expect(pb.Code_CODE_TENANT_NOT_FOUND, east, force(items[1].Id))

	equal(c, "what was refused", c.replayAll(east), "")
	equal(c, "the ledger", c.outline(), "replayed, replayed, replayed, replayed")
	c.failBack(name)
	got := c.must(east, get(name, "a", "")).GetGet()
	equal(c, "the record", string(got.Value), "2")
	equal(c, "a higher epoch", got.Epoch > items[0].Epoch, true)
	c.expect(pb.Code_CODE_STRANDED, east, get(name, "a", items[1].Token))
}

func TestAProgramThatKnowsOnlyOfWritesCanReplayAStrandedTenant(t *testing.T) {
	c := newCluster(t)
	name := c.strandTenant()
	c.bringBack(east)
	list := func(kind string) []*pb.StrandedWrite {
		return c.must(east, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: kind}}}).GetListStranded().Items
	}
	counts := func() [2]uint64 { s := c.status(east); return [2]uint64{s.StrandedOpen, s.CreationsOpen} }
	writes, creations := list(""), list(pb.KindCreation)
	equal(c, "the writes and the creations listed", [2]int{len(writes), len(creations)}, [2]int{3, 1})
	equal(c, "those counted", counts(), [2]uint64{3, 1})
	equal(c, "the alarm", c.hasAlarm(east, "1 stranded creations"), true)

	refusal := c.expect(pb.Code_CODE_TENANT_NOT_FOUND, east, resolve(writes[0].Id, false)).GetError()
	equal(c, "the refusal names the creation", strings.Contains(refusal.Detail, creations[0].Id), true)
	c.must(west, creationUnder("sign-up", name, east))
	c.converge()
	for _, w := range writes {
		c.must(east, resolve(w.Id, false))
	}
	c.converge()
	equal(c, "those counted", counts(), [2]uint64{})
}

func TestAReplayedCreationThatIsStrandedInTurnIsMadeOnce(t *testing.T) {
	c := newCluster(t)
	name := c.strandTenant()
	c.bringBack(east)
	c.cut()
	equal(c, "what was refused", c.replayAll(west), "")
	c.kill(west)
	c.awaitOwner("acme", east)
	c.bringBack(west)
	equal(c, "what was refused", c.replayAll(west), "")
	equal(c, "the ledger", c.outline(), "replayed, replayed, replayed, replayed, superseded, superseded, superseded, superseded")
	equal(c, "the tenant's writes", c.tenant(east, name).Seq, 3)
}

func TestAStrandedTenantsNameIsCreatedAgain(t *testing.T) {
	for _, when := range []string{"before the rejoin", "after the rejoin"} {
		createAgain := func(t *testing.T, home pb.Region) (*cluster, string) {
			c := newCluster(t)
			name := c.strandTenant()
			c.around(when, func() {
				c.must(west, creationUnder("sign-up", name, home))
				c.must(west, put(name, "b", "", ""))
			})
			return c, name
		}
		t.Run(when+", with the same home", func(t *testing.T) {
			c, _ := createAgain(t, east)
			equal(c, "the ledger", c.outline(), "superseded, open, open earlier, open written")
			equal(c, "what was refused", c.replayAll(east), "b")
		})
		t.Run(when+", with another home", func(t *testing.T) {
			c, name := createAgain(t, west)
			equal(c, "the ledger", c.outline(), "open tenant, open earlier, open earlier, open earlier")
			equal(c, "what was refused", c.replayAll(east), "creation a a b")
			c.must(east, force(c.ledger(east)[0].Id))
			equal(c, "what was refused", c.replayAll(east), "b")
			equal(c, "the home", c.tenant(west, name).Home, west)
		})
		t.Run(when+", by somebody else", func(t *testing.T) {
			c, _ := createAgain(t, west)
			c.must(east, resolve(c.ledger(east)[0].Id, true))
			equal(c, "the ledger", c.outline(), "discarded, open tenant, open tenant, open tenant")
		})
	}
}

func TestAnItemWithHugeDocumentsBlocksNothing(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	huge := `"` + strings.Repeat("x", limits.RecordBytes-2) + `"`
	commit := func(prefix string, keys int, document string) *pb.Request {
		request := &pb.CommitRequest{Tenant: "acme"}
		for i := range keys {
			request.Ops = append(request.Ops, &pb.Op{Key: fmt.Sprint(prefix, i), Value: []byte(document)})
		}
		return &pb.Request{Body: &pb.Request_Commit{Commit: request}}
	}
	fill := func(region pb.Region, prefix string, keys int) {
		for i := range keys {
			c.must(region, put("acme", fmt.Sprint(prefix, i), huge, ""))
		}
	}
	fill(east, "was-huge-", 9)
	c.converge()
	c.strand("acme", commit("grows-", 26, "1"), commit("was-huge-", 9, "1"), commit("fits-", 3, huge), commit("also-fits-", 3, huge), put("acme", "small", "1", ""))
	fill(west, "grows-", 26)
	c.bringBack(east)

	var items []*pb.StrandedWrite
	var shown string
	for list := (&pb.ListStrandedRequest{Limit: limits.PageItems}); len(items) == 0 || list.Cursor != ""; {
		page := c.must(east, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded()
		equal(c, "a page is within its bound", page.SizeVT() <= limits.PageBytes, true)
		items, list.Cursor = append(items, page.Items...), page.Next
	}
	for _, item := range items {
		shown += fmt.Sprintf("%d %v %v %q\n", len(item.Ops[0].Value), item.BeforeOmitted, item.CurrentOmitted, item.Conflict.Name())
	}
	equal(c, "the ledger", shown, `1 false true "written"
1 true true ""
1048576 false false ""
1048576 false false ""
1 false false ""
`)
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, resolve(items[0].Id, false))
	c.expect(pb.Code_CODE_TOO_LARGE, east, force(items[0].Id))
	equal(c, "the discard omits", c.must(east, resolve(items[0].Id, true)).GetResolved().CurrentOmitted, true)
	equal(c, "the replay's current", string(c.must(east, resolve(items[1].Id, false)).GetResolved().Ops[0].Current), "1")
}

// East takes over on disks that are older than the tenant, so the tenant's creation is stranded after an epoch bump has raised it.
func TestAReplayedCreationPassesEpochsThatWereRaised(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	old := c.disks(east)
	c.create("acme", west)
	c.kill(east)
	c.restartWith(west, c.disks(west))
	c.start(east)
	raised := c.epochOfAWrite(west, "acme")
	equal(c, "that it was raised", raised > epochsPerBump, true)
	c.kill(west)
	c.restartWith(east, old)
	c.takeOverWithTheDisksThatAreLeft(east)
	c.Run(10 * time.Second)
	c.start(west)
	c.converge()
	equal(c, "that the tenant exists", c.tenant(east, "acme") != nil, false)
	equal(c, "what was refused", c.replayAll(east), "")
	equal(c, "that the new epoch is higher", c.epochOfAWrite(east, "acme") > raised, true)
}
