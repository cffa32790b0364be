package osfs

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestCreateLeavesTheOldFileToItsReaders(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(name, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := FS{}.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	created, err := FS{}.Create(name)
	if err != nil {
		t.Fatal(err)
	}
	defer created.Close()
	if data, err := io.ReadAll(reader); string(data) != "old" {
		t.Errorf("the reader got %q, %v", data, err)
	}
	if data, err := os.ReadFile(name); len(data) != 0 || err != nil {
		t.Errorf("the new file holds %q, %v", data, err)
	}
}

func TestALockHasOneHolder(t *testing.T) {
	name := filepath.Join(t.TempDir(), "LOCK")
	for range 2 {
		lock, err := FS{}.Lock(name)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := (FS{}).Lock(name); err == nil {
			t.Error("the lock was taken twice")
		}
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
