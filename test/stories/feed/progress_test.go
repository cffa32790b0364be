package feed

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func TestAConsumerGoesOnIfOneLogFillsItsPageAndTheOtherIsTrimmed(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention = 20 * time.Second })
	c.Create("acme", East)
	c.Create("bolt", West)
	var consumers []*consumer
	for range 4 { // Which log is read first depends on the offsets.
		c.Must(West, InBoth("bolt", "b"))
		consumers = append(consumers, followAll(c))
	}
	c.Must(West, InBoth("bolt", "b"))
	c.Run(45 * time.Second)
	for i := range 10 {
		c.Must(East, LargePut("acme", i, ""))
	}
	c.Must(East, InBoth("acme", "a"))
	for _, k := range consumers {
		k.equalsStore(East)
	}
}

func (k *consumer) clone() *consumer {
	twin := follow(k.Cluster, k.q.CloneVT())
	for name, t := range k.has {
		tenant := *t
		tenant.Records = maps.Clone(t.Records)
		twin.has[name] = &tenant
	}
	return twin
}

// changeAtRandom does one thing to a tenant of East's, or lets the logs be trimmed.
func changeAtRandom(c *Cluster, random *rand.Rand, tenant string) {
	switch n := random.IntN(20); {
	case n == 0:
		c.Run(90 * time.Second)
	case n < 8:
		c.Ended(East, beginDeletion(c, East, tenant), "done")
		createAgain(c, tenant)
	case n < 10:
		to := c.Tenant(East, tenant).Owner.Other()
		c.Must(to.Other(), Move(to, tenant))
		c.AwaitOwner(tenant, to)
	default:
		for range 1 + random.IntN(3) {
			c.Must(East, fill(tenant, 1+random.IntN(25), fmt.Sprint(n)))
		}
	}
}

// A consumer reads small pages among random changes. One that had stopped after any of those pages must catch up,
// whether it goes on soon afterwards or at the end.
func TestEveryCursorThatWasGivenLeadsToTheStore(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention = time.Minute })
			random, tenants := rand.New(rand.NewPCG(seed, 0)), []string{"acme", "bolt"}
			for _, tenant := range tenants {
				c.Create(tenant, East)
			}
			k, stopped := follow(c, &pb.ChangesRequest{}), []*consumer{}
			for step := range 30 {
				if random.IntN(8) == 0 {
					k = follow(c, &pb.ChangesRequest{})
				}
				k.q.Limit = 1 + random.Uint32N(2)
				k.page(East + pb.Region(random.IntN(2)))
				k.q.Limit = 0
				stopped = append(stopped, k.clone())
				changeAtRandom(c, random, tenants[random.IntN(2)])
				stopped[max(step-3, 0)].clone().catchesUpAtOnce(West)
			}
			for _, k := range stopped {
				k.catchesUpAtOnce(East)
			}
		})
	}
}

// catchesUpAtOnce leaves no time for a trim of the logs, which would set any cursor free.
func (k *consumer) catchesUpAtOnce(region pb.Region) {
	k.Helper()
	began := k.Now()
	k.equalsStore(region)
	Equal(k.Cluster, "that the consumer caught up within seconds", k.Now()-began < 10*time.Second, true)
}

// toldOfADeletion returns a consumer in its first walk, whose last item was the deletion of an earlier demo.
func toldOfADeletion(t *testing.T) (*Cluster, *consumer) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("demo", East)
	k := follow(c, &pb.ChangesRequest{Limit: 1})
	k.page(East)
	c.Ended(East, beginDeletion(c, East, "demo"), "done")
	createAgain(c, "demo")
	c.Must(East, InBoth("demo", "a"))
	c.Eventually("the deletion is given", func() bool { return outline(k.page(East).Items) == "deleted demo" })
	k.q.Limit = 0
	return c, k
}

func TestATenantGetsItsResetIfItsNamesSecondDeletionIsStranded(t *testing.T) {
	c, k := toldOfADeletion(t)
	c.Cut()
	beginDeletion(c, East, "demo")
	c.Run(time.Second)
	k.gets(East, "")
	c.Kill(East)
	c.AwaitOwner("demo", West)
	c.Must(West, Put("demo", "a", "1", ""))
	c.Run(200 * time.Millisecond) // A follower may answer the feed, and applies the write after it is acknowledged.
	k.equalsStore(West)
}

func TestAConsumerThatBeganInACutIsNotToldUndoneAfterATakeover(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("shop", East)
	c.Cut()
	c.Must(East, Put("shop", "stranded", "1", ""))
	c.Run(time.Second)
	atOnce := follow(c, &pb.ChangesRequest{})
	atOnce.gets(East, "reset acme 0")
	later := atOnce.clone()
	goesOn := func(k *consumer, region pb.Region) {
		c.Eventually("the feed catches up", func() bool {
			page := k.page(region)
			Equal(c, "undone", page.Undone, false)
			return page.CaughtUp
		})
		k.equalsStore(region)
	}
	c.Kill(East)
	c.AwaitOwner("shop", West)
	goesOn(atOnce, West)
	c.BringBack(East)
	goesOn(later, East)
}

func TestASilentShardCostsTheOthersNothing(t *testing.T) {
	c := NewClusterOf(t, 6)
	silent, machines := c.TenantApartFromTheDirectory(East)
	sound := "acme"
	for pb.ShardOf(sound, 2) == pb.ShardOf(silent, 2) {
		sound += "s"
	}
	c.Create(sound, East)
	c.Create(silent, East)
	var consumers []*consumer
	for _, tenant := range []string{sound, silent} { // A page that is full leaves the turn with its shard, or the next.
		k := followAll(c)
		c.Must(East, InBoth(tenant, "a"))
		c.Must(East, InBoth(tenant, "a"))
		k.q.Limit = 1
		k.page(East)
		consumers = append(consumers, k, followAll(c))
	}
	for _, k := range consumers {
		k.q.Limit = 0
		k.drain(East)
	}
	for _, n := range machines {
		n.Kill()
	}
	node := Without(c.Nodes[East], machines)[0]
	seq := c.DoAt(node, InBoth(sound, "a")).GetCommit().GetSeq()
	for i, k := range consumers {
		k, began := k.clone(), c.Now()
		c.Eventually("the sound shard's write comes", func() bool {
			page := c.DoAt(node, changes(k.q)).GetChanges()
			k.q.Cursor = cmp.Or(page.GetNext(), k.q.Cursor)
			return outline(page.GetItems()) == fmt.Sprint(sound, " ", seq) && page.Behind
		})
		Equal(c, "that only the first page waited", i == 0 || c.Now()-began < time.Second, true)
	}
	for _, n := range machines {
		c.StartNode(East, n, n.Disk)
	}
	c.Converge()
	c.Must(East, InBoth(silent, "b"))
	consumers[0].equalsStore(East)
}

func TestALostRecordHoldsUpOnlyItsTenantAndOnlyUntilItIsReplaced(t *testing.T) {
	c := Stocked(t)
	c.Create("zeta", East)
	c.SpoilEverywhere("c", East, West)
	k := follow(c, &pb.ChangesRequest{})
	k.drain(East)
	c.Must(East, InBoth("acme", "later"))
	c.Must(East, InBoth("zeta", "a"))
	k.gets(West, "zeta 1")
	Equal(c, "that the feed is behind", k.page(East).Behind, true)
	Equal(c, "that its lag is known", pb.LagKnown(k.page(East).LagSeconds), false)

	c.Eventually("the record is replaced", func() bool { return c.Do(East, InBoth("acme", "c")).GetError() == nil })
	k.equalsStore(East)
}

func TestManyLostRecordsHoldUpNoSoundTenant(t *testing.T) {
	knownissue.Expect(t, 764, "the sound tenant got no reset")
	c := Stocked(t)
	for i := range 18 {
		long := fmt.Sprintf("d%0*d", limits.NameLength-1, i)
		c.Create(long, East)
		c.Must(East, Put(long, long, Scrambled("c"), ""))
	}
	c.Create("zeta", East)
	c.Checkpoint()
	c.SpoilEverywhere("c", East, West)
	k := follow(c, &pb.ChangesRequest{})
	for range 30 {
		if slices.ContainsFunc(k.page(East).Items, func(item *pb.Change) bool { return item.Tenant == "zeta" }) {
			return
		}
	}
	t.Error("the sound tenant got no reset")
}
