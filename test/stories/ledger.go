package stories

import (
	"fmt"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Strand has East make some writes that never reach West, which takes over. East is left dead.
func (c *Cluster) Strand(tenant string, writes ...*pb.Request) {
	c.Helper()
	c.Part()
	for _, w := range writes {
		c.Must(East, w)
	}
	c.Kill(East)
	c.TakeOverInWest(tenant)
}

func (c *Cluster) BringBack(region pb.Region) {
	c.Helper()
	c.Heal()
	c.StartRegion(region)
	c.Converge()
}

// ReplayAll replays the open items in order, without force, and returns the keys of those that are refused.
func (c *Cluster) ReplayAll(region pb.Region) string {
	var refused []string
	for _, item := range c.Ledger(region) {
		switch {
		case item.State != pb.StrandedState_STRANDED_STATE_OPEN || c.Do(region, Resolve(item.Id, false)).GetError() == nil:
		case item.IsCreation():
			refused = append(refused, "creation")
		default:
			refused = append(refused, item.Ops[0].Key)
		}
	}
	return strings.Join(refused, " ")
}

func (c *Cluster) FailBack(tenant string) {
	c.Helper()
	c.Must(West, Failback(East))
	c.AwaitOwner(tenant, East)
}

// ForceOpen replays every open item of a record, in the order in which they are listed.
func (c *Cluster) ForceOpen(key string) {
	c.Helper()
	for _, item := range c.ItemsFor(key) {
		if item.State == pb.StrandedState_STRANDED_STATE_OPEN {
			c.Must(West, Force(item.Id))
		}
	}
	c.Converge()
}

func (c *Cluster) WantRecord(key, want string) {
	c.Helper()
	Equal(c, "the record "+key, string(c.Do(West, Get("acme", key, "")).GetGet().GetValue()), want)
}

// StrandTenant has East create a tenant and write it, all of which is stranded. East is left dead.
func (c *Cluster) StrandTenant() (name string) {
	for i := 0; name == "" || pb.ShardOf(name, 2) != 0; i++ { // East may create the tenants of shard 0 in a cut
		name = fmt.Sprint("new-", i)
	}
	c.Create("acme", East)
	c.Strand("acme", CreationUnder("sign-up", name, East), Put(name, "a", "1", ""), Put(name, "a", "2", ""), Put(name, "b", "1", ""))
	c.Eventually("every shard is taken over", func() bool { return c.Status(West).Shards[0].Term >= 2 })
	return name
}

// Outline gives each item's state, or its conflict if it has one.
func (c *Cluster) Outline() string {
	c.Converge()
	var words [2][]string
	for i, region := range []pb.Region{East, West} {
		for _, item := range c.Ledger(region) {
			words[i] = append(words[i], strings.TrimSpace(item.State.Name()+" "+item.Conflict.Name()))
		}
	}
	Equal(c, "West's ledger", fmt.Sprint(words[1]), fmt.Sprint(words[0]))
	return strings.Join(words[0], ", ")
}

func (c *Cluster) ItemsOfShop() []*pb.StrandedWrite {
	return c.Must(West, LedgerOfShop()).GetListStranded().Items
}

// OpenShop creates a tenant, and gives it a quota, a record and another home.
func (c *Cluster) OpenShop() {
	c.Must(East, CreationUnder("alice", "shop", East))
	c.Must(East, SetQuota("shop", new(uint64(1<<30))))
	c.Must(East, Put("shop", "bank", `"alice"`, ""))
	c.Ended(East, c.Begin(East, Move(West, "shop")), "done")
}

// WantShopBack replays the creation and the record, which must be all that the ledger has of the tenant.
func (c *Cluster) WantShopBack() {
	c.Helper()
	items := c.ItemsOfShop()
	Equal(c, "the items", len(items), 2)
	Equal(c, "that the first is the creation", items[0].IsCreation(), true)
	c.Must(West, Resolve(items[0].Id, false))
	c.Must(West, Force(items[1].Id))
	c.Converge()
	c.ReadsTenant("shop", "bank", `"alice"`)
	c.WantQuota("shop", 1<<30)
	c.WantHome("shop", West)
}

func (c *Cluster) ReadsTenant(tenant, key, want string) {
	c.Helper()
	Equal(c, "the record "+key, string(c.Must(West, Get(tenant, key, "")).GetGet().GetValue()), want)
}

// LoseInACut has East decide in a cut, and then start on empty folders. It returns East's real disks.
func (c *Cluster) LoseInACut(decide func()) []*memfs.FS {
	c.Part()
	decide()
	disks := c.Disks(East)
	c.Kill(East)
	c.DeposeEast()
	c.RestartWith(East, nil)
	c.Heal()
	c.AwaitOwner("acme", West)
	c.Converge()
	return disks
}

// LoseInBothRegions takes both back to before some requests, whose entries have left every log by then. It returns East's later disks.
func (c *Cluster) LoseInBothRegions(ask func()) []*memfs.FS {
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	ask()
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	current := c.Disks(East)
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	return current
}

// HandOver puts back one of East's disks, and demands that its node is done with all that it sets aside.
func (c *Cluster) HandOver(node int, disk *memfs.FS) {
	c.Helper()
	n := c.Nodes[East][node]
	c.PutBack(n, disk)
	c.Run(30 * time.Second)
	c.Converge()
	names, _ := n.Disk.List(UnfiledFolder)
	Equal(c, "the files that are left", len(names), 0)
}

func (c *Cluster) WantQuota(tenant string, want uint64) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the quota in "+region.Name(), c.Tenant(region, tenant).GetMaxBytes(), want)
	}
}

// PutOrders writes or deletes every so many of 5,000 records, which take several pages and several lists.
func (c *Cluster) PutOrders(every int, value string) {
	for first := 0; first < 5000; first += 500 {
		commit := Put("acme", "", "", "")
		commit.GetCommit().Ops = nil
		for i := first; i < first+500; i += every {
			op := &pb.Op{Key: fmt.Sprintf("order-%04d", i)}
			if value != "" {
				op.Value = []byte(value)
			}
			commit.GetCommit().Ops = append(commit.GetCommit().Ops, op)
		}
		c.Must(East, commit)
	}
}

func (c *Cluster) WantHome(tenant string, want pb.Region) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the home in "+region.Name(), c.Tenant(region, tenant).GetHome(), want)
	}
}

func WholeLedger(c *Cluster, region pb.Region) (items []*pb.StrandedWrite) {
	for list, more := (&pb.ListStrandedRequest{Limit: 1000}), true; more; more = list.Cursor != "" {
		page := c.Must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded()
		items, list.Cursor = append(items, page.Items...), page.Next
	}
	return items
}
