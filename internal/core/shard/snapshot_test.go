package shard

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
)

// If each damaged value ended the transfer, a large shard with damage here and there would never be sent whole.
func TestASnapshotWaitsForADamagedValueToBeRepaired(t *testing.T) {
	const folder = "data/copies/store/"
	east, _ := peerShards(t)
	document := []byte(`"` + strings.Repeat("sound", 20) + `"`)
	east.put("a", string(document))
	east.world.Run(65 * time.Second)
	names, _ := east.disk.List(folder)
	for _, name := range names {
		err := east.disk.Spoil(folder+name, func(data []byte) { copy(data, bytes.ReplaceAll(data, []byte(`"sound`), []byte(`"round`))) })
		if err != nil {
			t.Fatal(err)
		}
	}
	snapshot := east.Snapshot(0)
	defer snapshot.Close()
	var values [][]byte
	for pieces := 1; ; pieces++ {
		piece, ok := snapshot.Next()
		if !ok {
			t.Fatal("the snapshot broke off")
		}
		if values = append(values, piece.Values...); piece.State != nil {
			if pieces == 1 {
				t.Fatal("it met no damage")
			}
			break
		}
		east.world.Run(100 * time.Millisecond)
	}
	if !slices.ContainsFunc(values, func(value []byte) bool { return bytes.Equal(keyspace.ParseRecord(value).Compressed, document) }) {
		t.Fatal("the snapshot lacks the record")
	}
}
