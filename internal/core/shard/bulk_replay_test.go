package shard

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (l *lone) replayStepOf(items uint32) *pb.ReplayedStep {
	replay := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}, Items: items}
	return l.do(&shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: replay}}).GetReplayedStep()
}

// strandIn has a survivor take over under a term, and the other shard rejoin.
func strandIn(term uint64, deposed, survivor *lone) {
	survivor.takeOverIn(term)
	deposed.rejoin(survivor)
	exchange(deposed, survivor)
}

func TestAStepOfOneItemClosesItsNamesakeToo(t *testing.T) {
	for _, filterRebuilt := range []bool{false, true} {
		east, west := peerShards(t)
		east.write("order")
		strandIn(2, east, west)
		west.write("order")
		strandIn(3, west, east)
		if filterRebuilt {
			east.rebuildBloomFilters()
			east.world.Run(time.Second)
		}
		before := east.State().StrandedOpen
		if made := east.replayStepOf(1); before != 2 || made.Replayed != 1 || made.Open != 0 {
			t.Errorf("%d items were open, and the step says %v (the filter was rebuilt: %t)", before, made, filterRebuilt)
		}
	}
}

func TestAStepMissesNoItemBetweenItsPrefetches(t *testing.T) {
	const items = 2*apply.ItemsPrefetched + 1
	east, west := peerShards(t)
	for i := range items {
		east.write(fmt.Sprint(i))
	}
	strandIn(2, east, west)
	if made := west.replayStepOf(items); made.Replayed != items || made.Open != 0 || made.Next != nil {
		t.Errorf("the step says %v", made)
	}
}

func TestAStepSeesTheDeletesOfClientsAndOfItsOwnReplays(t *testing.T) {
	for clientDeletes, want := range map[bool]uint64{false: 3, true: 0} {
		east, west := peerShards(t)
		for _, document := range []string{"1", "", "2"} {
			east.put("b", document)
		}
		strandIn(2, east, west)
		if clientDeletes {
			west.put("b", "")
		}
		if made := west.replayStepOf(3); made.Replayed != want {
			t.Errorf("the step says %v, and should have replayed %d", made, want)
		}
	}
}

func TestAMemoForgetsWhatIsWritten(t *testing.T) {
	l := startLone(t, pb.East, 1<<20)
	l.inOneBatch(func(c *apply.Change) {
		c.BeginMemo()
		defer c.EndMemo()
		record, watch := c.Record("acme", "order"), c.Named(schema.Watches, "acme")
		for open := range uint64(3) {
			c.Set(record, []byte{byte(open)})
			c.Set(watch, codec.Encode(&shardpb.Watch{Open: open + 1}))
			if value, w := c.Get(record), c.WatchOf("acme"); value[0] != byte(open) || w.Open != open+1 {
				t.Errorf("after write %d it reads %v and %v", open, value, w)
			}
		}
	})
}
