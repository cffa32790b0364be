package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/replica/durable"
)

// The entries beyond a gap that nobody can fill cannot be applied, since their answers depended on what is missing. But
// they may be acknowledged writes, and the log will soon be written over. So a replica first copies them to a file,
// which is for an operator: no node reads or deletes it.

// givenUpRetry is how long a node waits to write the file again.
const givenUpRetry = 10 * time.Second

// dropFragment gives up entries that cannot be applied, since no replica has those before them in its log.
// The gap stays open until their file is durable, or the disk has refused it once.
func (g *Group) dropFragment(f *fragment) {
	g.logger().Warn("no other replica's log can fill a gap in this one; going on as from an old disk", "first", f.first, "last", f.last().index)
	g.gapSearch.busy = true
	g.keepGivenUp(slices.Clone(f.entries), func() {
		g.gapSearch = gapSearch{turn: g.gapSearch.turn}
		if l, i := g.log, slices.Index(g.log.fragments, f); i >= 0 {
			l.fragments, l.abandoned = slices.Delete(l.fragments, i, i+1), append(l.abandoned, f)
		}
	})
}

// keepGivenUp calls tried after its first attempt, and goes on trying until the file is written.
func (g *Group) keepGivenUp(entries []*raftpb.Entry, tried func()) {
	h, spare := g.host, g.host.logs.segmentBytes
	var path string
	h.offLoop(func() (err error) {
		path, err = h.folder.writeGivenUp(g.id, entries, uint64(spare))
		return err
	}, func(err error) {
		if tried(); err == nil {
			g.logger().Warn("the entries that were given up are kept in a file; see docs/runbooks/damaged-data.md", "file", path)
			return
		}
		g.logger().Error("the entries that were given up cannot be written yet, and are lost if this node stops", "file", path, "error", err)
		h.m.After(givenUpRetry, func() { g.keepGivenUp(entries, func() {}) })
	})
}

// writeGivenUp writes one line of JSON for each entry, unless that would leave the log fewer than spare bytes. It blocks.
// The name ends in a checksum, so that another history's entries with the same indexes cannot replace these.
func (f *folder) writeGivenUp(id GroupID, entries []*raftpb.Entry, spare uint64) (path string, err error) {
	var text bytes.Buffer
	for _, e := range entries {
		line := map[string]any{"index": e.GetIndex(), "term": e.GetTerm(), "type": e.GetType().String(), "data": e.GetData()}
		if err := json.NewEncoder(&text).Encode(line); err != nil {
			return "", err
		}
	}
	dir := f.path(givenUpFolder)
	path = filepath.Join(dir, fmt.Sprintf("%d-%d-%016x.jsonl", id, entries[0].GetIndex(), xxh3.Hash(text.Bytes())))
	if usage, err := f.fs.GetDiskUsage(f.dir); err == nil && usage.AvailBytes < uint64(text.Len())+spare {
		return path, syscall.ENOSPC
	}
	if err := durable.MakeFolder(f.fs, dir); err != nil {
		return path, err
	}
	if err := durable.Stage(f.fs, path, text.Bytes()); err != nil {
		return path, errors.Join(err, durable.Unstage(f.fs, path))
	}
	return path, durable.Switch(f.fs, path)
}
