package pagecache

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

func TestFilesThatStayOpenTakeOnlyTheirShareOfTheLimit(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var usual unix.Rlimit
	must(unix.Getrlimit(unix.RLIMIT_NOFILE, &usual))
	must(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 256, Max: usual.Max}))
	files := New(osfs.FS{}, func() bool { return false })
	must(unix.Setrlimit(unix.RLIMIT_NOFILE, &usual))
	for range 2 { // Each that is closed gives its place back.
		var kept []vfs.File
		for range 32 {
			f, err := files.OpenForRandomReads(os.DevNull)
			must(err)
			kept = append(kept, f)
		}
		_, err := files.OpenForRandomReads(os.DevNull)
		if !errors.Is(err, vfs.ErrNoSpareDescriptor) {
			t.Fatalf("one more was answered with %v", err)
		}
		for _, f := range kept {
			must(f.Close())
		}
	}
}
