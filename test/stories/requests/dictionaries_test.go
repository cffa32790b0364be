package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestALargeCommitIsCompressedOnEveryDiskFromTheFirst(t *testing.T) {
	c := OneShard(t)
	c.Must(East, PutManyShaped("acme", "old"))
	c.Checkpoint()
	Equal(c, "that a document is plain", c.OnAnyDisk(Shaped("old", 7)), false)
	for _, region := range []pb.Region{East, West} {
		c.RestartInTurn(region)
		c.ReadsEverywhere(region, "old7", Shaped("old", 7))
	}
}

func TestSingleWritesGetADictionaryAndAnotherWhenTheirShapeChanges(t *testing.T) {
	c := OneShard(t)
	for _, shape := range []string{"old", "new"} {
		for n := range 80 {
			c.Must(East, Put("acme", fmt.Sprint(shape, n), Shaped(shape, n), ""))
			c.Run(20 * time.Millisecond)
		}
		c.PutWithDictionary(East, shape, Shaped(shape, 1000))
	}
	c.Converge()
	c.ReadsEverywhere(West, "old", Shaped("old", 1000))
	c.ReadsEverywhere(West, "new", Shaped("new", 1000))
}

func TestATenantsDictionaryNeverTouchesANeighboursDocument(t *testing.T) {
	c := OneShard(t)
	c.Create("mallory", East)
	c.ShareDictionary("old")
	c.PutWithDictionary(East, "a", Shaped("old", 1000))
	c.Must(East, Put("mallory", "a", Shaped("old", 1000), ""))
	Equal(c, "that the neighbour's is plain", c.OnAnyDisk(Shaped("old", 1000)), true)
}

func TestATenantKeepsItsDictionaryWhenItMoves(t *testing.T) {
	c := OneShard(t)
	c.ShareDictionary("old")
	c.Must(East, Move(West, "acme"))
	c.AwaitOwner("acme", West)
	c.PutWithDictionary(West, "a", Shaped("old", 1000))
	c.Converge()
	c.ReadsEverywhere(East, "a", Shaped("old", 1000))
}

// Each region gives the tenant a new dictionary at the same place in its order.
func TestWritesAreStrandedAndReplayedWithTheirDictionaries(t *testing.T) {
	for name, budget := range map[string]uint64{"rejoin": 1 << 30, "re-seed": 1000} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) {
				config.Shards, config.LogRetention, config.LogBudgetBytes = 1, 2*time.Second, budget
			})
			c.Create("acme", East)
			c.ShareDictionary("old")
			c.Cut()
			c.PutWithDictionary(East, "old1", Shaped("old", 1000))
			c.Must(East, PutManyShaped("acme", "east"))
			c.Kill(East)
			c.AwaitOwner("acme", West)
			c.PutWithDictionary(West, "a", Shaped("old", 1001))
			c.Must(West, PutManyShaped("acme", "west"))
			c.Run(5 * time.Second)
			c.Heal()
			c.StartRegion(East)
			c.Converge()

			for _, region := range []pb.Region{East, West} {
				items := c.Ledger(region)
				Equal(c, "what the first write found", string(items[0].Ops[0].Before), Shaped("old", 1))
				Equal(c, "what the second wrote", string(items[1].Ops[3].Value), Shaped("east", 3))
			}
			for _, item := range c.Ledger(West) {
				c.Must(West, Resolve(item.Id, false))
			}
			c.Converge()
			for _, region := range []pb.Region{East, West} {
				c.ReadsEverywhere(region, "old1", Shaped("old", 1000))
				c.ReadsEverywhere(region, "east3", Shaped("east", 3))
				c.ReadsEverywhere(region, "west3", Shaped("west", 3))
			}
		})
	}
}

// A dictionary is never dropped and counts toward no quota, so a tenant must not be able to fill a disk with them.
func TestATenantThatKeepsChangingItsShapeGetsOnlySoManyDictionaries(t *testing.T) {
	c := OneShard(t)
	const shapes = 60
	shape := func(i int) string { return Scrambled(fmt.Sprint(i))[1:9] }
	answered := 0
	for i := range shapes { // all at once, so that each is compressed before any is applied
		c.Nodes[East][0].Core.Submit("test", []*pb.Request{PutManyShaped("acme", shape(i))}, func(r *pb.Response) {
			Equal(c, "the error", r.GetError(), nil)
			answered++
		})
	}
	c.Eventually("all are answered", func() bool { return answered == shapes })
	c.Converge()
	compressed := 0
	for i := range shapes {
		c.ReadsEverywhere(West, shape(i)+"7", Shaped(shape(i), 7))
		if !c.OnAnyDisk(Shaped(shape(i), 7)) {
			compressed++
		}
	}
	if compressed == 0 || compressed > shapes/3 {
		t.Errorf("%d of %d shapes got a dictionary", compressed, shapes)
	}
}
