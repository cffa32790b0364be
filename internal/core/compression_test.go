package core_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// alike is one of many documents that a dictionary compresses well.
func alike(kind string, n int) string {
	return fmt.Sprintf(`{"kind":%q,"n":%d,"status":"confirmed","lines":[{"item":"arabica beans","quantity":12},{"item":"olive oil"}]}`, kind, n)
}

// proposeAsBefore has the leader of the only shard propose a command that earlier versions did, and this one does not.
func (c *cluster) proposeAsBefore(region pb.Region, command *shardpb.Command) {
	c.Helper()
	var result *shard.Result
	for s := range c.leader(region, 0).core.Replicas {
		s.Propose(command, func(r shard.Result) { result = &r })
	}
	if !c.RunUntil(time.Minute, func() bool { return result != nil }) {
		c.Fatal("the command was not applied")
	}
	if e := result.Response.GetError(); e != nil {
		c.Fatal(e)
	}
}

// adoptDictionary gives a region's only shard a dictionary that an earlier version trained, in two entries as that did.
func (c *cluster) adoptDictionary(region pb.Region, name string) *compression.Dictionary {
	c.Helper()
	stored, err := os.ReadFile("testdata/dictionaries/" + name)
	if err != nil {
		c.Fatal(err)
	}
	for range 2 {
		c.proposeAsBefore(region, &shardpb.Command{Body: &shardpb.Command_Dictionary{Dictionary: stored}})
	}
	dictionary, _ := compression.Parse(stored)
	return dictionary
}

// putCompressed saves a document as earlier versions did.
func (c *cluster) putCompressed(region pb.Region, dictionary *compression.Dictionary, tenant, key, document string) {
	c.Helper()
	op := &pb.Op{Key: key, Value: compression.Compress(dictionary, []byte(document))}
	equal(c, "the dictionary that the document needs", compression.Needs(op.Value), dictionary.ID())
	c.proposeAsBefore(region, &shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{op}}}})
}

// skus is a document. Those of 10929 and of 66427 used to train two dictionaries with one ID, which testdata has.
func skus(n int) string { return `"` + strings.Repeat(fmt.Sprintf("sku-%06d", n), 51) + `"` }

func TestNoChoiceOfDocumentsHaltsAShard(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("mallory-east", east)
	c.create("mallory-west", west)
	c.create("victim", west)
	for i := range 8 {
		c.must(east, put("mallory-east", fmt.Sprint(i), skus(10929), ""))
		c.must(west, put("mallory-west", fmt.Sprint(i), skus(66427), ""))
	}
	c.Run(time.Second)
	c.must(east, put("mallory-east", "last", skus(10929), ""))
	c.Run(10 * time.Second)
	c.must(west, put("victim", "order", "1", ""))
	c.converge()
	equal(c, "East's record in West", string(c.must(west, get("mallory-east", "last", "")).GetGet().Value), skus(10929))
}

// Disks from an earlier version may have two dictionaries with one ID. The shard halts, and is re-seeded as its runbook says.
func TestAReseedForgetsTheDictionariesOfTheBankThatItReplaces(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("in-east", east)
	c.create("in-west", west)
	c.converge()
	c.cut()
	ours, theirs := c.adoptDictionary(east, "sku-10929"), c.adoptDictionary(west, "sku-66427")
	equal(c, "the ID", ours.ID(), theirs.ID())
	c.putCompressed(east, ours, "in-east", "k", skus(10929))
	c.putCompressed(west, theirs, "in-west", "k", skus(66427))
	c.Run(time.Second)
	for _, n := range c.nodes[west] {
		equal(c, "West's record at "+n.name, string(c.doAt(n, get("in-west", "k", "")).GetGet().GetValue()), skus(66427))
	}
	c.heal()
	c.Run(10 * time.Second)
	c.must(east, failover(west))
	c.Run(time.Minute)
	for _, n := range c.nodes[west] {
		equal(c, "East's record at "+n.name, string(c.doAt(n, get("in-east", "k", "")).GetGet().GetValue()), skus(10929))
	}
}

// A tenant commits a guess a thousand times over. What that makes the leader send must not show whether the guess is right.
func TestWhatADocumentTakesDoesNotDependOnANeighbours(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("shop", east)
	c.create("mallory", east)
	price := func(cents int) string { return fmt.Sprintf(`{"item":"arabica","unit_price":%d}`, cents) }
	old := c.adoptDictionary(east, "sku-10929")
	c.putCompressed(east, old, "shop", "old", skus(10929))
	for n := range 200 {
		c.must(east, put("shop", fmt.Sprint(n), price(317), ""))
	}
	c.Run(time.Second)
	sent := 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, message []byte) {
		if topic == machine.TopicRaft {
			sent += len(message)
		}
	}
	cost := func(guess string) int {
		request := conditionally(put("mallory", "k", guess, ""), "none")
		for commit := request.GetCommit(); len(commit.Ops) < 1000; {
			commit.Ops = append(commit.Ops, commit.Ops[0])
		}
		sent = 0
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, request)
		c.Run(100 * time.Millisecond)
		return sent
	}
	for _, guesses := range [][2]string{{price(317), price(264)}, {skus(10929), skus(43586)}} {
		if right, wrong := cost(guesses[0]), cost(guesses[1]); right < wrong-1000 {
			t.Errorf("a right guess took %d bytes, and a wrong one %d", right, wrong)
		}
	}
}

// The dictionary is made during the cut, so the survivor can only have it from stranded entries.
func TestCompressedWritesAreStrandedAndReplayed(t *testing.T) {
	for name, budget := range map[string]uint64{"rejoin": 1 << 30, "re-seed": 1000} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(config *core.Config) {
				config.Shards, config.LogRetention, config.LogBudgetBytes = 1, 2*time.Second, budget
			})
			c.create("acme", east)
			c.converge()
			c.cut()
			const writes = 80
			dictionary := c.adoptDictionary(east, "orders")
			for n := range writes {
				c.putCompressed(east, dictionary, "acme", "a", alike("east", n))
			}
			c.kill(east)
			c.awaitOwner("acme", west)
			for n := range writes {
				c.must(west, put("acme", "b", alike("west", n), fmt.Sprint("west", n)))
			}
			c.Run(5 * time.Second)
			c.heal()
			c.start(east)
			c.converge()

			for _, region := range []pb.Region{east, west} {
				last := c.ledger(region)[writes-1].Ops[0]
				equal(c, "what the last write found", string(last.Before), alike("east", writes-2))
				equal(c, "what it wrote", string(last.Value), alike("east", writes-1))
			}
			for _, item := range c.ledger(west) {
				c.must(west, resolve(item.Id, false))
			}
			c.converge()
			for _, region := range []pb.Region{east, west} {
				equal(c, "the replayed record", string(c.must(region, get("acme", "a", "")).GetGet().Value), alike("east", writes-1))
				equal(c, "the survivor's record", string(c.must(region, get("acme", "b", "")).GetGet().Value), alike("west", writes-1))
			}
			equal(c, "the seq of a repeat", c.must(west, put("acme", "b", alike("west", 0), "west0")).GetCommit().Seq, 1)
		})
	}
}
