package replica

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

// loseAnEntry damages one entry in all three logs, and returns the acknowledged values after it once the group has gone on.
func loseAnEntry(c *cluster, whileDown func()) (later []string) {
	c.start(c.nodes...)
	c.checkpoint()
	c.write(1)
	c.settle()
	lost, before := c.leader(0).group.log.last().index, len(c.history[0])
	c.write(3)
	c.settle()
	later = slices.Clone(c.history[0][before:])
	store, places := c.node("a").host.logs, map[*node]location{}
	for _, n := range c.nodes {
		places[n] = n.lists[0].group.log.slot(lost).at
	}
	c.powerCycle(func() {
		for n, at := range places {
			n.file(c.t, store.path(at.segment))[at.offset+at.size-1] ^= 1
		}
		c.forget(0, before-1)
		whileDown()
	})
	c.write(300) // for which the log is cut back several times
	return later
}

// wantGivenUp checks that a node has one file of entries that it gave up, with these values, and returns its path.
func (n *node) wantGivenUp(t *testing.T, want []string) string {
	t.Helper()
	paths := n.files(t, "given-up", "")
	var got []string
	for line := range bytes.Lines(n.file(t, paths[0])) {
		var entry struct{ Data []byte }
		if err := json.Unmarshal(line, &entry); err != nil {
			t.Fatal(err)
		}
		got = append(got, string(entry.Data))
	}
	if len(paths) != 1 || !slices.EqualFunc(got, want, strings.Contains) {
		t.Fatalf("%s has %v with %q, want %q", n.name, paths, got, want)
	}
	return paths[0]
}

func TestEntriesAfterOneThatIsLostEverywhereStayOnDisk(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	var said bytes.Buffer
	c.Logs = slog.NewTextHandler(&said, nil)
	later := loseAnEntry(c, func() {})
	c.powerCycle(func() {})
	c.settle()
	for _, n := range c.nodes {
		if path := n.wantGivenUp(t, later); !strings.Contains(said.String(), path) {
			t.Fatalf("no node has named %s", path)
		}
	}
}

func TestEntriesThatAreGivenUpOnAFullDiskAreWrittenOnceThereIsRoom(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	later := loseAnEntry(c, func() {
		for _, n := range c.nodes {
			n.givenUpError = syscall.ENOSPC
		}
	})
	for _, n := range c.nodes {
		n.givenUpError = nil
	}
	c.Run(time.Minute)
	for _, n := range c.nodes {
		n.wantGivenUp(t, later)
	}
}

func TestAnEntryThatIsDamagedDifferentlyInEveryLogIsPutTogether(t *testing.T) {
	for name, offsets := range map[string][3]uint32{
		"the data":             {recordHeader + 6, recordHeader + 7, recordHeader + 8},
		"what names the entry": {recordHeader, recordHeader + 1, recordHeader + 2},
		"the header":           {0, 8, recordHeader + 6},
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 1)
			c.checkpoint()
			c.write(1)
			c.settle()
			index, store, places := c.leader(0).group.log.last().index, c.node("a").host.logs, map[*node]location{}
			c.write(3)
			c.settle()
			for _, n := range c.nodes {
				places[n] = n.lists[0].group.log.slot(index).at
			}
			c.powerCycle(func() {
				for i, n := range c.nodes {
					n.file(t, store.path(places[n].segment))[places[n].offset+offsets[i]] ^= 1
				}
			})
			c.mended()
			c.powerCycle(func() {})
			c.mended()
		})
	}
}

// The damaged record is whole again with another replica's copy, but a later leader had replaced its entry.
func TestAnEntryThatIsPutTogetherMustBeTheOneThatIsMissing(t *testing.T) {
	fs := memfs.New()
	s, l := appendAtAStart(t, fs, 1, 1, 3)
	at := l.slot(2).at
	data, _ := fs.UnsafeGetFileDataBuffer(s.path(at.segment))
	other := slices.Clone(data[at.offset+recordHeader : at.offset+at.size])
	other[100] ^= 1
	data[at.offset+200] ^= 1
	_, l = restartTestLog(t, fs)
	found := func(id GroupID, want position) bool { return entryAmong(l.scraps, [][]byte{other}, id, want) != nil }
	if !found(1, position{1, 2}) {
		t.Fatal("the entry was not put together")
	}
	if found(1, position{2, 2}) || found(1, position{1, 3}) || found(2, position{1, 2}) {
		t.Fatal("it passed for the entry of another term, index or group")
	}
}
