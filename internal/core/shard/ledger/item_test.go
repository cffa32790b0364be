package ledger

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

func TestOnlyAWriteOfAnUnknownIncarnationMayBeInForce(t *testing.T) {
	for incarnation, want := range map[uint64]bool{0: true, 7: false} {
		item := PlacedItem(ownership.Position{Incarnation: incarnation, Offset: 1}, &shardpb.Entry{})
		if item.MayBeInForce != want {
			t.Errorf("a write of incarnation %d is filed as %v", incarnation, item)
		}
	}
}
