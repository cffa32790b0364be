package segments

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func newLabellingSubject(t *testing.T, fs *memfs.FS, secret uint64) *subject {
	s := newSubject(t, 1, fs)
	s.store.secret, s.store.labelled = secret, func(key []byte) bool { return bytes.HasPrefix(key, []byte("kesl")) }
	return s
}

// labelled returns each key and value that a search finds, once.
func (s *subject) labelled() (found []string) {
	s.must(s.space.SearchLabels(func(key, value []byte) { found = append(found, string(key)+"="+string(value)) }))
	slices.Sort(found)
	return slices.Compact(found)
}

func TestLabelledValuesAreFoundWithoutTheIndex(t *testing.T) {
	fs := memfs.New()
	s := newLabellingSubject(t, fs, 7)
	s.save(Edit{Pairs: map[string][]byte{"kesl1": []byte("one"), "kesl2": []byte("spoiled"), "kesl3": []byte("three"), "kesr": s.value(300)}})
	names, _ := fs.List(s.store.dir)
	for _, name := range names {
		s.must(fs.Spoil(filepath.Join(s.store.dir, name), func(data []byte) {
			if strings.HasPrefix(name, "MANIFEST") {
				clear(data)
			}
			copy(data, bytes.ReplaceAll(data, []byte("spoiled"), []byte("spoilt!")))
			data[len(data)-1] ^= 1
		}))
	}
	s = newLabellingSubject(t, fs, 7)
	if found := s.labelled(); !s.space.Damaged(nil) || !slices.Equal(found, []string{"kesl1=one", "kesl3=three"}) {
		t.Fatalf("the index is damaged: %v, and the search finds %q", s.space.Damaged(nil), found)
	}
}

// The value is a whole segment of a disk with another secret, which is the best that a tenant could make.
func TestALabelInsideAValueIsNotFound(t *testing.T) {
	forger := newLabellingSubject(t, memfs.New(), 8)
	forger.save(Edit{Pairs: map[string][]byte{"kesl1": []byte("forged")}})
	forged, err := durable.ReadFile(forger.store.fs, forger.space.segmentPath(1))
	forger.must(err)

	s := newLabellingSubject(t, memfs.New(), 7)
	withTheTag := bytes.ReplaceAll(forged, forger.space.tag(), s.space.tag())
	s.save(Edit{Pairs: map[string][]byte{"kesr1": forged, "kesr2": withTheTag}})
	if found := s.labelled(); len(found) > 0 {
		t.Fatalf("the search finds %q", found)
	}
}

func TestALabelMovesAndDiesWithItsValue(t *testing.T) {
	long := bytes.Repeat([]byte("x"), MostInlineBytes+1)
	s := newLabellingSubject(t, memfs.New(), 7)
	s.save(Edit{Pairs: map[string][]byte{"kesl1": []byte("one"), "kesl2": []byte("two"), "kesl3": long, "kesl4": long}})
	s.save(Edit{Pairs: map[string][]byte{"kesl1": nil, "kesl3": nil}})
	s.audit()
	s.space.damage.suspect(1)
	_, err := s.store.Compact()
	s.must(err)
	s.audit()
	if found := s.labelled(); !slices.Equal(found, []string{"kesl2=two", "kesl4=" + string(long)}) {
		t.Fatalf("the search finds %q", found)
	}
}
