package verify

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node scans one shard at a time, and each scan holds a snapshot. So every cell works at once, on a few of its shards.
// The second is there to keep the cell busy while the results of the first are compared.
const shardsPerLeader = 2

// turns has, for each shard, the places of its leader in one region. A shard takes one while it is compared.
type turns []chan struct{}

// turnsOf takes the shards whose leaders are unknown for those of one node.
func turnsOf(status *pb.StatusResponse) turns {
	leaders := map[uint32]string{}
	for _, s := range status.Shards {
		leaders[s.Shard] = s.Leader
	}
	t, places := make(turns, status.ShardCount), map[string]chan struct{}{}
	for shard := range status.ShardCount {
		leader := leaders[shard]
		if places[leader] == nil {
			places[leader] = make(chan struct{}, shardsPerLeader)
		}
		t[shard] = places[leader]
	}
	return t
}

// eachShard compares each shard once it has a place in both regions. It calls progress on one goroutine at a time.
func eachShard(ctx context.Context, east, west turns, compare func(context.Context, uint32) error, progress func(done, shards int)) error {
	var counting sync.Mutex
	done := 0
	progress(done, len(east))
	working, ctx := errgroup.WithContext(ctx)
	for shard := range east {
		working.Go(func() error {
			east[shard] <- struct{}{}
			west[shard] <- struct{}{}
			defer func() { _, _ = <-east[shard], <-west[shard] }()
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := compare(ctx, uint32(shard)); err != nil {
				return err
			}
			counting.Lock()
			defer counting.Unlock()
			done++
			progress(done, len(east))
			return nil
		})
	}
	return working.Wait()
}
