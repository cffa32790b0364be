package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAStrandedTenantComesBackWithItsWrites(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		name := c.StrandTenant()
		c.BringBack(East)
		Equal(c, "the ledger", c.Outline(), "open, open earlier, open earlier, open earlier")
		items := c.Ledger(East)
		Equal(c, "the first item", fmt.Sprint(items[0].Kind, " ", items[0].Home.Name()), "creation east")
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Force(items[1].Id))

		Equal(c, "what was refused", c.ReplayAll(East), "")
		Equal(c, "the ledger", c.Outline(), "replayed, replayed, replayed, replayed")
		c.FailBack(name)
		got := c.Must(East, Get(name, "a", "")).GetGet()
		Equal(c, "the record", string(got.Value), "2")
		Equal(c, "a higher epoch", got.Epoch > items[0].Epoch, true)
		c.Expect(pb.Code_CODE_STRANDED, East, Get(name, "a", items[1].Token))
	})
}

func TestAProgramThatKnowsOnlyOfWritesCanReplayAStrandedTenant(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		name := c.StrandTenant()
		c.BringBack(East)
		list := func(kind string) []*pb.StrandedWrite {
			return c.Must(East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: kind}}}).GetListStranded().Items
		}
		counts := func() [2]uint64 { s := c.Status(East); return [2]uint64{s.StrandedOpen, s.CreationsOpen} }
		writes, creations := list(""), list(pb.KindCreation)
		Equal(c, "the writes and the creations listed", [2]int{len(writes), len(creations)}, [2]int{3, 1})
		Equal(c, "those counted", counts(), [2]uint64{3, 1})
		Equal(c, "the alarm", c.HasAlarm(East, "1 stranded creations"), true)

		refusal := c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Resolve(writes[0].Id, false)).GetError()
		Equal(c, "the refusal names the creation", strings.Contains(refusal.Detail, creations[0].Id), true)
		c.Must(West, CreationUnder("sign-up", name, East))
		c.Converge()
		for _, w := range writes {
			c.Must(East, Resolve(w.Id, false))
		}
		c.Converge()
		Equal(c, "those counted", counts(), [2]uint64{})
	})
}

func TestAReplayedCreationThatIsStrandedInTurnIsMadeOnce(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		name := c.StrandTenant()
		c.BringBack(East)
		c.Cut()
		Equal(c, "what was refused", c.ReplayAll(West), "")
		c.Kill(West)
		c.AwaitOwner("acme", East)
		c.BringBack(West)
		Equal(c, "what was refused", c.ReplayAll(West), "")
		Equal(c, "the ledger", c.Outline(), "replayed, replayed, replayed, replayed, superseded, superseded, superseded, superseded")
		Equal(c, "the tenant's writes", c.Tenant(East, name).Seq, 3)
	})
}

func TestAStrandedTenantsNameIsCreatedAgain(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for _, when := range []string{"before the rejoin", "after the rejoin"} {
			createAgain := func(t *testing.T, home pb.Region) (*Cluster, string) {
				c := NewCluster(t)
				name := c.StrandTenant()
				around(c, when, func() {
					c.Must(West, CreationUnder("sign-up", name, home))
					c.Must(West, Put(name, "b", "", ""))
				})
				return c, name
			}
			t.Run(when+", with the same home", func(t *testing.T) {
				c, _ := createAgain(t, East)
				Equal(c, "the ledger", c.Outline(), "superseded, open, open earlier, open written")
				Equal(c, "what was refused", c.ReplayAll(East), "b")
			})
			t.Run(when+", with another home", func(t *testing.T) {
				c, name := createAgain(t, West)
				Equal(c, "the ledger", c.Outline(), "open tenant, open earlier, open earlier, open earlier")
				Equal(c, "what was refused", c.ReplayAll(East), "creation a a b")
				c.Must(East, Force(c.Ledger(East)[0].Id))
				Equal(c, "what was refused", c.ReplayAll(East), "b")
				Equal(c, "the home", c.Tenant(West, name).Home, West)
			})
			t.Run(when+", by somebody else", func(t *testing.T) {
				c, _ := createAgain(t, West)
				c.Must(East, Resolve(c.Ledger(East)[0].Id, true))
				Equal(c, "the ledger", c.Outline(), "discarded, open tenant, open tenant, open tenant")
			})
		}
	})
}

func TestAnItemWithHugeDocumentsBlocksNothing(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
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
			c.Must(region, Put("acme", fmt.Sprint(prefix, i), huge, ""))
		}
	}
	fill(East, "was-huge-", 9)
	c.Converge()
	c.Strand("acme", commit("grows-", 26, "1"), commit("was-huge-", 9, "1"), commit("fits-", 3, huge), commit("also-fits-", 3, huge), Put("acme", "small", "1", ""))
	fill(West, "grows-", 26)
	c.BringBack(East)

	var items []*pb.StrandedWrite
	var shown string
	for list := (&pb.ListStrandedRequest{Limit: limits.PageItems}); len(items) == 0 || list.Cursor != ""; {
		page := c.Must(East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded()
		Equal(c, "a page is within its bound", page.SizeVT() <= limits.PageBytes, true)
		items, list.Cursor = append(items, page.Items...), page.Next
	}
	for _, item := range items {
		shown += fmt.Sprintf("%d %v %v %q\n", len(item.Ops[0].Value), item.BeforeOmitted, item.CurrentOmitted, item.Conflict.Name())
	}
	Equal(c, "the ledger", shown, `1 false true "guard"
1 true true ""
1048576 false false ""
1048576 false false ""
1 false false ""
`)
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Resolve(items[0].Id, false))
	c.Expect(pb.Code_CODE_TOO_LARGE, East, Force(items[0].Id))
	Equal(c, "the discard omits", c.Must(East, Resolve(items[0].Id, true)).GetResolved().CurrentOmitted, true)
	Equal(c, "the replay's current", string(c.Must(East, Resolve(items[1].Id, false)).GetResolved().Ops[0].Current), "1")
}

// East takes over on disks that are older than the tenant, so the tenant's creation is stranded after an epoch bump has raised it.
func TestAReplayedCreationPassesEpochsThatWereRaised(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	old := c.Disks(East)
	c.Create("acme", West)
	c.Kill(East)
	c.RestartWith(West, c.Disks(West))
	c.StartRegion(East)
	raised := c.EpochOfAWrite(West, "acme")
	Equal(c, "that it was raised", raised > EpochsPerBump, true)
	c.Kill(West)
	c.RestartWith(East, old)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.Run(10 * time.Second)
	c.StartRegion(West)
	c.Converge()
	Equal(c, "that the tenant exists", c.Tenant(East, "acme") != nil, false)
	Equal(c, "what was refused", c.ReplayAll(East), "")
	Equal(c, "that the new epoch is higher", c.EpochOfAWrite(East, "acme") > raised, true)
}
