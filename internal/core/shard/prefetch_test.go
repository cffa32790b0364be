package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// kernelCache has all of a disk, or once it is cold nothing.
type kernelCache struct {
	vfs.FS
	// cold, if set, is told of each batch of reads that waits for the disk.
	cold func()
}

func (c *kernelCache) Gatherer() vfs.Gatherer { return c }
func (c *kernelCache) Missing() bool          { return c.cold != nil }
func (*kernelCache) ReadCached(*vfs.Read)     {}

func (c *kernelCache) ReadAll(reads []vfs.Read, _ bool) {
	for i, r := range reads {
		n, _ := r.File.ReadAt(r.Data, r.Offset)
		reads[i].Done = n == len(r.Data)
	}
	if len(reads) > 0 {
		c.cold()
	}
}

func TestALeaderReadsWhatAWriteReplacesBeforeThatIsCommitted(t *testing.T) {
	east, _ := peerShardsWithMemory(t, 64<<20)
	put := func(key string) *pb.CommitRequest {
		return &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: key, Value: []byte(strings.Repeat("1", 300))}}}
	}
	for i := range 10 {
		east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: put(fmt.Sprint("order-", i))}})
	}
	east.checkpoint()

	var reads []machine.Instant
	var committed machine.Instant
	east.cache.cold = func() { reads = append(reads, east.M.Now()) }
	proposed := east.M.Now()
	east.ProposeCommit(east.Compress(put("order-5")), func(r Result) {
		stages, _ := east.Group.Timeline(proposed)
		committed = proposed.Add(stages[machine.StageRound] + stages[machine.StageReplication])
		if seq := r.Response.GetCommit().GetSeq(); seq != 11 {
			t.Errorf("the write was answered %v", r.Response)
		}
	})
	east.world.Run(time.Second)
	if len(reads) == 0 || slices.Max(reads) >= committed {
		t.Errorf("the write was committed at %v, and the disk was read at %v", committed, reads)
	}
}
