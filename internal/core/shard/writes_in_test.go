package shard

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A run keeps entries that have been trimmed. An audit that saw a delete among them would expect its entry to be filed, and it is not.
func TestTheWritesOfALogBeginWhereAskedInTheMiddleOfARun(t *testing.T) {
	east, west := peerShards(t)
	first := east.ShardState().Outbox.End + 1
	for _, key := range []string{"a", "b", "c"} {
		east.put(key, "1")
	}
	if e := west.receive(east.ReadBatch(first, 1<<20)); e != nil { // One batch makes one run.
		t.Fatal(e)
	}
	var offsets []uint64
	s := west.source(west.Group.Store())
	s.WritesIn(pb.East, first+1, func(offset uint64, _ *shardpb.Entry) { offsets = append(offsets, offset) })
	if want := []uint64{first + 1, first + 2}; !slices.Equal(offsets, want) {
		t.Fatalf("the writes at %v were visited, want %v", offsets, want)
	}
}
