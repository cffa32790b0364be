package segments

import (
	"errors"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// Most damage to a manifest leads to a block that fails its own checksum. A changed bound of a page does
// not: reads would look in the wrong page, and say that a record does not exist.
func TestDamageToAnyByteOfAManifestIsNoticed(t *testing.T) {
	fs := memfs.New()
	s := newSubject(t, 1, fs)
	edit := Edit{Pairs: map[string][]byte{}}
	for n := range 200 {
		edit.Pairs[record(n)] = s.value(20)
	}
	s.save(edit)
	manifest, err := fs.UnsafeGetFileDataBuffer(s.space.manifestPath())
	s.must(err)
	for i := len(manifest) - 1; i >= 0; i-- {
		manifest[i] ^= 1
		if _, err := s.space.readManifest(s.space.manifestPath()); !errors.Is(err, engine.ErrDamaged) {
			t.Fatalf("with byte %d of %d damaged, reading the manifest gave the error %v", i, len(manifest), err)
		}
		manifest[i] ^= 1
	}
	_, err = s.space.readManifest(s.space.manifestPath())
	s.must(err)
}

func TestAnErasedSpaceStaysErasedAfterAPowerLoss(t *testing.T) {
	files := memfs.NewCrashable()
	r := newTrial(t, 1, files)
	id := r.space()
	for len(r.models[id]) == 0 {
		r.grow(1)
	}
	r.must(r.engine.Space(id).Replace(nil))
	rebooted := newTrial(t, 1, files.CrashClone(memfs.Crash{}))
	if got, err := read(rebooted.engine.Space(id), id.Span()); err != nil || len(got) > 0 {
		t.Fatalf("the space is back with %d keys, and the error %v", len(got), err)
	}
}
