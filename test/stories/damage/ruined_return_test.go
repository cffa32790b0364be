package damage

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// A node loses its manifests and footers, and the end of its Raft log with the last summary of its keys.
// No write is lost.
func TestARuinedReplicaFilesNothingThatNoLossExplains(t *testing.T) {
	c := Stocked(t)
	n, folder := c.Nodes[East][2], StoreFolder+"../log/"
	spoilLog := func(damage func(name string, data []byte)) {
		names, _ := n.Disk.List(path.Clean(folder))
		for _, name := range names {
			if err := n.Disk.Spoil(path.Join(folder, name), func(data []byte) { damage(name, data) }); err != nil {
				t.Fatal(err)
			}
		}
	}
	earlier := map[string][]byte{}
	spoilLog(func(name string, data []byte) { earlier[name] = slices.Clone(data) })
	c.Must(East, Put("acme", "order", Scrambled("placed"), ""))
	c.Checkpoint()
	c.Checkpoint()
	n.Kill()
	spoilLog(func(name string, data []byte) { clear(data[copy(data, earlier[name]):]) })
	c.SpoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			data[5] ^= 1
		}
	})
	c.SpoilFooters(n, 0)
	ruined := n.Synced()

	c.ReplaceDisks(East, []*Node{n})
	c.Run(10 * time.Second)
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.Must(East, Put("acme", "order", Scrambled("shipped"), ""))
	c.Checkpoint()
	c.PutBack(c.Nodes[East][2], ruined)
	c.Run(time.Minute)
	Equal(c, "the number of items", len(WholeLedger(c, West)), 0)
}
