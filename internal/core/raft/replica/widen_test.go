package replica

import (
	"encoding/binary"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// One replica applied a Restart before the upgrade, and another finds it in its log afterwards.
func TestARestartOfFormat16HasOneIDOnEveryReplica(t *testing.T) {
	const nonce = 0x1122334455667789
	inLog := func(flags byte) []uint64 {
		data := binary.BigEndian.AppendUint64([]byte{kindRestart, flags}, nonce)
		return extendLineage(nil, restartIn(&raftpb.Entry{Data: data}))
	}
	narrow := []uint32{0x55667789}
	head := &replicapb.Head{
		NarrowRestartId: narrow[0],
		State:           &replicapb.Applied{NarrowLineage: narrow},
		Kept:            []*replicapb.Kept{{NarrowLineage: narrow}},
	}
	wal.WidenHead(head)
	for _, stored := range [][]uint64{{head.RestartId}, head.State.Lineage, head.Kept[0].Lineage} {
		if want := inLog(flagLossy); !slices.Equal(stored, want) {
			t.Errorf("the disk has the lineage %x, and the log %x", stored, want)
		}
	}
	if got := inLog(flagLossy | flagWide); got[0] != nonce {
		t.Errorf("a new Restart has the ID %x", got)
	}
}
