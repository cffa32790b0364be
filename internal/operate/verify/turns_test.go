package verify

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestEveryCellComparesAFewOfItsShardsAtOnce(t *testing.T) {
	const shards, cells = 48, 8
	status := &pb.StatusResponse{ShardCount: shards}
	for shard := range uint32(shards) {
		status.Shards = append(status.Shards, &pb.ShardStatus{Shard: shard, Leader: fmt.Sprint(shard / (shards / cells))})
	}
	synctest.Test(t, func(t *testing.T) {
		var underWay [cells]atomic.Int32
		began, compared := time.Now(), 0
		err := eachShard(t.Context(), turnsOf(status), turnsOf(status), func(_ context.Context, shard uint32) error {
			ofCell := &underWay[shard/(shards/cells)]
			if n := ofCell.Add(1); n > shardsPerLeader {
				t.Errorf("a cell had %d shards to scan at once", n)
			}
			time.Sleep(time.Second)
			ofCell.Add(-1)
			return nil
		}, func(done, _ int) { compared = done })
		if turns := time.Since(began) / time.Second; err != nil || compared != shards || turns != shards/cells/shardsPerLeader {
			t.Errorf("%d shards were compared in %d turns: %v", compared, turns, err)
		}
	})
}
