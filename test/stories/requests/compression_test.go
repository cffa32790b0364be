package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestNoChoiceOfDocumentsHaltsAShard(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("mallory-east", East)
	c.Create("mallory-west", West)
	c.Create("victim", West)
	for i := range 8 {
		c.Must(East, Put("mallory-east", fmt.Sprint(i), Skus(10929), ""))
		c.Must(West, Put("mallory-west", fmt.Sprint(i), Skus(66427), ""))
	}
	c.Run(time.Second)
	c.Must(East, Put("mallory-east", "last", Skus(10929), ""))
	c.Run(10 * time.Second)
	c.Must(West, Put("victim", "order", "1", ""))
	c.Converge()
	Equal(c, "East's record in West", string(c.Must(West, Get("mallory-east", "last", "")).GetGet().Value), Skus(10929))
}

// West's dictionary never crossed the link, and East makes one with its ID. The shard halts, and is re-seeded.
func TestAReseedForgetsTheDictionariesOfTheBankThatItReplaces(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", West)
	c.Converge()
	c.AdoptDictionary(West, "acme", DictionaryFor(Skus(66427)))
	for _, n := range c.Nodes[West] { // The leader opens the dictionary for a write, which is then refused.
		c.DoAt(n, Conditionally(Put("acme", "k", Skus(66427), ""), "1.1"))
	}
	c.Must(West, Move(East, "acme"))
	c.AwaitOwner("acme", East)
	c.Converge()
	c.PutCompressed(East, DictionaryFor(Skus(10929)), "acme", "k", Skus(10929))
	c.AwaitHaltInWest()
	c.Run(10 * time.Second)
	c.Must(East, Failover(West))
	c.Run(time.Minute)
	for _, n := range c.Nodes[West] {
		Equal(c, "East's record at "+n.Name, string(c.DoAt(n, Get("acme", "k", "")).GetGet().GetValue()), Skus(10929))
	}
}

// A tenant commits a guess a thousand times over. What that makes the leader send must not show whether the guess is right.
func TestWhatADocumentTakesDoesNotDependOnANeighbours(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("shop", East)
	c.Create("mallory", East)
	price := func(cents int) string { return fmt.Sprintf(`{"item":"arabica","unit_price":%d}`, cents) }
	old := DictionaryFor(Skus(10929))
	c.PutCompressed(East, old, "shop", "old", Skus(10929))
	for n := range 200 {
		c.Must(East, Put("shop", fmt.Sprint(n), price(317), ""))
	}
	c.Run(time.Second)
	sent := 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, message []byte) {
		if topic == machine.TopicRaft {
			sent += len(message)
		}
	}
	cost := func(guess string) int {
		request := Conditionally(Put("mallory", "k", guess, ""), "none")
		for commit := request.GetCommit(); len(commit.Ops) < 1000; {
			commit.Ops = append(commit.Ops, commit.Ops[0])
		}
		sent = 0
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, request)
		c.Run(100 * time.Millisecond)
		return sent
	}
	for _, guesses := range [][2]string{{price(317), price(264)}, {Skus(10929), Skus(43586)}} {
		if right, wrong := cost(guesses[0]), cost(guesses[1]); right < wrong-1000 {
			t.Errorf("a right guess took %d bytes, and a wrong one %d", right, wrong)
		}
	}
}

// The dictionary is made during the cut, so the survivor can only have it from stranded entries.
func TestCompressedWritesAreStrandedAndReplayed(t *testing.T) {
	for name, budget := range map[string]uint64{"rejoin": 1 << 30, "re-seed": 1000} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) {
				config.Shards, config.LogRetention, config.LogBudgetBytes = 1, 2*time.Second, budget
			})
			c.Create("acme", East)
			c.Converge()
			c.Cut()
			const writes = 80
			dictionary := DictionaryFor(Alike("east", 0))
			for n := range writes {
				c.PutCompressed(East, dictionary, "acme", "a", Alike("east", n))
			}
			c.Kill(East)
			c.AwaitOwner("acme", West)
			for n := range writes {
				c.Must(West, Put("acme", "b", Alike("west", n), fmt.Sprint("west", n)))
			}
			c.Run(5 * time.Second)
			c.Heal()
			c.StartRegion(East)
			c.Converge()

			for _, region := range []pb.Region{East, West} {
				last := c.Ledger(region)[writes-1].Ops[0]
				Equal(c, "what the last write found", string(last.Before), Alike("east", writes-2))
				Equal(c, "what it wrote", string(last.Value), Alike("east", writes-1))
			}
			for _, item := range c.Ledger(West) {
				c.Must(West, Resolve(item.Id, false))
			}
			c.Converge()
			for _, region := range []pb.Region{East, West} {
				Equal(c, "the replayed record", string(c.Must(region, Get("acme", "a", "")).GetGet().Value), Alike("east", writes-1))
				Equal(c, "the survivor's record", string(c.Must(region, Get("acme", "b", "")).GetGet().Value), Alike("west", writes-1))
			}
			Equal(c, "the seq of a repeat", c.Must(West, Put("acme", "b", Alike("west", 0), "west0")).GetCommit().Seq, 1)
		})
	}
}
