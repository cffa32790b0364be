package segments

import (
	"io/fs"
	"maps"
	"testing"

	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// withoutSpareFiles lets no file stay open.
type withoutSpareFiles struct{ vfs.FS }

func (withoutSpareFiles) OpenForRandomReads(name string) (vfs.File, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: vfs.ErrNoSpareDescriptor}
}

func TestAStoreThatMayKeepNoFileOpenServesEvenItsOldViews(t *testing.T) {
	disk := withoutSpareFiles{memfs.New()}
	s := newSubject(t, 1, disk)
	s.churn(2000, 2000)
	view, then := s.space.View(), maps.Clone(s.model)
	s.churn(2000, 2000)
	s.space.Purge()
	s.compact()
	s.holds(view, then)
	view.Close()
	s.compact()
	purged, err := s.space.Purged()
	s.must(err)
	if !purged {
		t.Fatal("the view's files have outlived it")
	}
	s.audit()
	s.reopened(disk).audit()
}
