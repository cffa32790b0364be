package replica

import (
	"bytes"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/folder"
)

// Every store has the value damaged, and every log has long dropped it. But its bytes are still in a file that a log has retired.
func TestAValueComesFromAFileThatTheLogHasRetired(t *testing.T) {
	for name, reused := range map[string]bool{"and keeps as a spare": false, "and has begun to write over": true} {
		t.Run(name, func(t *testing.T) {
			c := stored(t, 1)
			place := c.leftOnlyInRetiredFile(reused)
			for _, n := range c.nodes {
				c.spoilValue(n, folder.Store, 0, place)
			}
			c.mended()
		})
	}
}

// leftOnlyInRetiredFile writes until some value is in no log, but in a's newest file or else in its oldest. It returns the value's place.
func (c *cluster) leftOnlyInRetiredFile(reused bool) int {
	a := c.node("a")
	for range 100 {
		paths := a.files(c.t, folder.Log, ".log")
		path := paths[0]
		if reused {
			path = paths[len(paths)-1]
		}
		for _, place := range c.large(0) {
			value := c.history[0][place]
			holds := func(path string) bool {
				return bytes.Contains(a.file(c.t, path), codec.AppendBytes(nil, []byte(value)))
			}
			if holds(path) && !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.logs(0, value) }) {
				for _, n := range c.nodes {
					if n != a {
						n.spoil(folder.Log, value)
					}
				}
				return place
			}
		}
		c.write(1)
		c.checkpoint()
	}
	c.t.Fatal("no retired file has a value")
	return 0
}

func TestAValueComesFromAnEntryThatIsDamagedInAnotherWrite(t *testing.T) {
	c := checkpointed(t)
	e := c.writeSharedEntry(string(bytes.Repeat([]byte("."), 200)))
	c.checkpoint()
	e.damage(t, func(record []byte) { record[bytes.Index(record, []byte(e.values[0]))] ^= 1 })
	for _, n := range c.nodes {
		g := n.lists[0].group
		n.m.Post(func() { g.log.setRecent(nil) }) // as when memory is short
		c.spoilValue(n, folder.Store, 0, slices.Index(c.history[0], e.values[1]))
	}
	c.mended()
}
