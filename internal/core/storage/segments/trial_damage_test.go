package segments

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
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
	if len(data) == 0 {
		return
	}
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
	file, err := fs.Create(storeDir + name)
	r.must(err)
	_, err = file.Write(data)
	r.must(errors.Join(err, file.Close()))
}

// spreadDamage saves and compacts over spoiled files before anything has read them. Neither may give their bytes a new
// checksum. One spoiled file may cost nothing but values, and Repair must mend those.
func spreadDamage(t *testing.T, seed uint64) {
	fs := memfs.New()
	r := newTrial(t, seed, fs)
	for r.grow(8); len(r.fileNames(fs)) == 0; {
		r.grow(1)
	}
	r.close()
	spoiled := 1 + max(0, r.IntN(12)-6)
	for range spoiled {
		if len(r.fileNames(fs)) > 0 {
			r.spoil(fs)
		}
	}
	r.engine = r.mustOpen(fs)
	if listed, _ := r.engine.Spaces(); spoiled > 1 { // both manifests may be gone
		maps.DeleteFunc(r.models, func(id engine.SpaceID, _ model) bool { return !slices.Contains(listed, id) })
	}

	for range r.IntN(12) {
		id := r.space()
		edit := r.edit(id)
		if err := r.engine.Space(id).Save(edit.Changes()); err == nil {
			r.models[id] = r.models[id].after(edit)
		} else {
			r.heal(id, err, spoiled > 1)
		}
		r.must(r.compact())
	}
	for _, id := range spaceIDs {
		for err := r.readEveryWay(id); err != nil; err = r.readEveryWay(id) {
			r.heal(id, err, spoiled > 1)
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

// heal repairs the damage that a read has met, as a node would. It first offers wrong values, which must not be taken.
func (r *trial) heal(id engine.SpaceID, err error, mayReplace bool) {
	r.Helper()
	space := r.engine.Space(id)
	known := space.Damage()
	if !errors.Is(err, engine.ErrDamaged) || len(known) == 0 || known[0].Key == nil && !mayReplace {
		r.Fatalf("a read failed with %q, and the damage that is known is %v", err, known)
	}
	if known[0].Key == nil {
		r.must(replace(space, r.models[id]))
		return
	}
	var wrong, right [][]byte
	for _, d := range known {
		wrong, right = append(wrong, bytes.Repeat([]byte{1}, int(d.Checksum.Size))), append(right, r.models[id][string(d.Key)])
	}
	r.must(space.Repair(known, wrong))
	if err := space.Repair(known, right); errors.Is(err, engine.ErrDamaged) {
		r.heal(id, err, mayReplace)
	} else if r.must(err); slices.Contains(space.Damage(), known[0]) {
		r.heal(id, known[0], mayReplace && space.Damage()[0].Key == nil)
	}
}
