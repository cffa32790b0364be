package damage

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// storeDictionary leaves acme a dictionary that no log has.
func storeDictionary(c *Cluster) {
	c.ShareDictionary("old")
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
}

// loseDictionary damages every copy on some nodes alike, and waits until their region says so.
func loseDictionary(c *Cluster, region pb.Region, nodes []*Node) {
	for _, n := range nodes {
		c.SpoilText(n, "oldwarehouse")
	}
	if region == East {
		c.RestartInTurn(East) // Its nodes have it in memory too.
	}
	c.RestartInTurn(West)
	c.Do(West, Get("acme", "old7", ""))
	c.Eventually("an alarm names it", func() bool { return c.HasAlarm(region, "a dictionary of tenant acme") })
	c.Run(5 * time.Second)
}

// East's nodes still have it in memory, which mends the disks.
func TestNoNewWriteDependsOnALostDictionary(t *testing.T) {
	c := Stocked(t)
	storeDictionary(c)
	earlier := c.Document("acme", "old7")
	for _, n := range c.EveryNode() {
		c.SpoilText(n, "oldwarehouse")
	}
	c.RestartInTurn(West)
	c.Do(West, Get("acme", "old7", ""))
	c.Run(10 * time.Second)
	c.Must(East, Put("acme", "later", Shaped("old", 1000), ""))
	c.RestartInTurn(East)
	c.RestartInTurn(West)
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "later", Shaped("old", 1000))
		c.ReadsEverywhere(region, "old7", earlier)
	}
	c.Eventually("every copy is mended", c.Undamaged)
}

func TestALostDictionaryHidesNoStrandedWrite(t *testing.T) {
	c := Stocked(t)
	c.Create("bolt", East)
	storeDictionary(c)
	loseDictionary(c, East, c.EveryNode())
	c.Cut()
	c.Must(East, Put("acme", "old7", "1", ""))
	c.Must(East, Put("bolt", "b", "2", ""))
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Eventually("both regions are at rest", func() bool { return c.AtRest(East) && c.AtRest(West) })
	items := c.Ledger(West)
	Equal(c, "the items", len(items), 2)
	Equal(c, "what acme wrote", string(items[0].Ops[0].Value), "1")
	Equal(c, "that what it overwrote is said to be left out", items[0].BeforeOmitted, true)
	Equal(c, "what bolt wrote", string(items[1].Ops[0].Value), "2")
}

// East's snapshot has only a note of the dictionary, and a stranded document needs it.
func TestADictionaryThatAReseedWentWithoutHidesNoStrandedWrite(t *testing.T) {
	c := Stocked(t)
	storeDictionary(c)
	c.Cut()
	c.PutWithDictionary(East, "x", Shaped("old", 1000))
	c.Must(East, Put("acme", "y", "2", ""))
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Converge()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	loseDictionary(c, West, c.Nodes[West])
	c.RestartWith(East, nil)
	c.Run(time.Minute)
	c.Eventually("East is re-seeded", func() bool { return c.AtRest(East) && c.AtRest(West) })
	for _, region := range []pb.Region{West, East} {
		items := c.Ledger(region)
		Equal(c, "the items", len(items), 2)
		Equal(c, "that the unreadable write is incomplete", items[0].Incomplete && len(items[0].Ops) == 0, true)
		Equal(c, "what the other wrote", string(items[1].Ops[0].Value), "2")
	}
}

func TestAMergeNeedsOnlyItsOwnRecordsDictionary(t *testing.T) {
	c := Stocked(t)
	storeDictionary(c)
	loseDictionary(c, East, c.EveryNode())
	c.Must(East, Put("acme", "later", `{"paid":false}`, ""))
	merge := Put("acme", "later", `{"paid":true}`, "")
	merge.GetCommit().Ops[0].Merge = true
	c.Must(East, merge)
	merge = Put("acme", "old7", `{"paid":true}`, "")
	merge.GetCommit().Ops[0].Merge = true
	Equal(c, "the damaged key", c.Expect(pb.Code_CODE_UNAVAILABLE, East, merge).GetError().DamagedKey, "old7")
	c.RestartInTurn(East)
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "later", `{"paid":true}`)
	}
}

func TestAReplayThatNeedsALostDictionaryStopsNoOther(t *testing.T) {
	c := Stocked(t)
	c.Create("bolt", East)
	storeDictionary(c)
	loseDictionary(c, East, c.EveryNode())
	c.Cut()
	c.Must(East, Put("acme", "old7", `{"paid":false}`, ""))
	merge := Put("acme", "old7", `{"paid":true}`, "")
	merge.GetCommit().Ops[0].Merge = true
	c.Must(East, merge)
	c.Must(East, Put("bolt", "b", "2", ""))
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Eventually("both regions are at rest", func() bool { return c.AtRest(East) && c.AtRest(West) })
	replay := &pb.ResolveRequest{Id: c.Ledger(West)[1].Id, Force: true}
	refusal := c.Do(West, &pb.Request{Body: &pb.Request_Resolve{Resolve: replay}}).GetError()
	Equal(c, "that the merge is surely refused", refusal != nil && !refusal.OutcomeUnknown, true)
	bulk := &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: &pb.ReplayStrandedRequest{}}}
	c.Ended(West, c.Begin(West, bulk), "done")
	Equal(c, "the neighbour's record", c.Document("bolt", "b"), "2")
}
