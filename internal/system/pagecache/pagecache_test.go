package pagecache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tidewell.dev/homeport/internal/system/osfs"
)

func TestAReadIsWholeOrSaysWhereTheFileEnds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("0123456789"), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := New(osfs.FS{}, never).OpenForRandomReads(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	got := make([]byte, 4)
	if n, err := file.ReadAt(got, 3); string(got[:n]) != "3456" || err != nil {
		t.Errorf("in the middle: %q, %v", got[:n], err)
	}
	if n, err := file.ReadAt(got, 8); string(got[:n]) != "89" || !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %q, %v", got[:n], err)
	}
}

func never() bool { return false }
