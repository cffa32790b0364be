package enginetest

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/core/engine"
)

const storeDir = dataDir + "/store/"

func (r *trial) fileNames(fs vfs.FS) []string {
	names, err := fs.List(storeDir)
	r.must(err)
	slices.Sort(names)
	return names
}

func (r *trial) contents(fs vfs.FS, name string) []byte {
	file, err := fs.Open(storeDir + name)
	r.must(err)
	data, err := io.ReadAll(file)
	r.must(errors.Join(err, file.Close()))
	return data
}

// spoil does to one file one of the things that disks and people do.
func (r *trial) spoil(fs vfs.FS) {
	names := r.fileNames(fs)
	name := names[r.IntN(len(names))]
	data, other := r.contents(fs, name), r.contents(fs, names[r.IntN(len(names))])
	at := r.IntN(len(data))
	sector := data[at&^511 : min(at&^511+512, len(data))]
	r.must(fs.Remove(storeDir + name))
	switch r.IntN(7) {
	case 0:
		return
	case 1:
		data = data[:at]
	case 2:
		clear(sector)
	case 3:
		copy(sector, other[min(at&^511, len(other)):]) // a write that went to the wrong file
	case 4:
		copy(sector, data[r.IntN(len(data))&^511:]) // or to the wrong place
	case 5:
		data = other
	default:
		data[at] ^= 1 << r.IntN(8)
	}
	file, err := fs.Create(storeDir+name, vfs.WriteCategoryUnspecified)
	r.must(err)
	_, err = file.Write(data)
	r.must(errors.Join(err, file.Close()))
}

// spreadDamage saves and compacts over a spoiled file before anything has read it. Neither may give its bytes a new checksum.
func spreadDamage(t *testing.T, open engine.Opener, seed uint64) {
	fs := vfs.NewMem()
	r := newTrial(t, open, seed, fs)
	for r.grow(8); len(r.fileNames(fs)) == 0; {
		r.grow(1)
	}
	r.close()
	r.spoil(fs)
	r.engine = r.mustOpen(fs)

	// A space that cannot be opened may be left empty, which to Raft is a wiped disk. The others must not suffer for it.
	listed, err := r.engine.Spaces()
	r.must(err)
	had := len(r.models)
	if maps.DeleteFunc(r.models, func(id engine.SpaceID, m model) bool { return len(m) > 0 && !slices.Contains(listed, id) }); len(r.models) < had-1 {
		t.Fatalf("one file cost %d spaces", had-len(r.models))
	}
	for range r.IntN(12) {
		id := r.space()
		edit := r.edit(id)
		if err := r.engine.Space(id).Save(edit.Changes()); err == nil {
			r.models[id] = r.models[id].after(edit)
		} else {
			r.healIfDamaged(err)
		}
		r.healIfDamaged(r.compact())
	}
	for _, id := range spaceIDs {
		if err := r.readEveryWay(id); err != nil {
			r.healIfDamaged(err)
			r.must(r.readEveryWay(id))
		}
	}
}

// readEveryWay returns the first failure or wrong answer.
func (r *trial) readEveryWay(id engine.SpaceID) error {
	space, want := r.engine.Space(id), r.models[id]
	for _, key := range want.keysIn(id.Span()) {
		if err := want.checkGet(space, []byte(key)); err != nil {
			return err
		}
	}
	got, err := read(space, id.Span())
	if err == nil && !got.equal(want) {
		err = errWrong
	}
	return cmp.Or(err, r.probe(space, id, want))
}

// healIfDamaged replaces the spaces that the engine reports, as a node would.
func (r *trial) healIfDamaged(err error) {
	if !errors.Is(err, engine.ErrDamaged) {
		r.must(err)
		return
	}
	reports := r.engine.TakeDamage()
	if len(reports) == 0 {
		r.Fatalf("damage was met and not reported: %v", err)
	}
	for _, report := range reports {
		id := engine.SpaceOf(report.Keys.Start)
		r.must(replace(r.engine.Space(id), r.models[id]))
	}
}
