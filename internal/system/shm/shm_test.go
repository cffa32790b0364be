package shm

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func mapped(t *testing.T, folder, node string) []byte {
	t.Helper()
	memory, err := Map(folder, node, 8)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = Forget(folder) })
	return memory
}

func filesOf(t *testing.T, folder string) int {
	t.Helper()
	prefix, err := locate(folder)
	if err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(prefix + "-*")
	return len(files)
}

// Containers on one machine have one user, one path and one /dev/shm.
func TestNodesWithOnePathKeepTheirMemoryApart(t *testing.T) {
	folder := t.TempDir()
	mapped(t, folder, "east-0")[0] = 1
	if mapped(t, folder, "east-3")[0] != 0 {
		t.Error("two nodes share their memory")
	}
	if _, err := Map(folder, "east-0", 8); err == nil {
		t.Error("a namesake was given memory that is in use")
	}
}

// A neighbour's volume cannot be seen from another container.
func TestOnlyMemoryThatWasMarkedIsFreedWithItsFolder(t *testing.T) {
	parent := t.TempDir()
	unseen, marked := filepath.Join(parent, "unseen"), filepath.Join(parent, "marked")
	if err := FreeOnceGone(marked, "east-1"); err != nil {
		t.Fatal(err)
	}
	mapped(t, unseen, "east-0")
	mapped(t, marked, "east-1")
	if err := os.Remove(parent); err != nil {
		t.Fatal(err)
	}
	next := t.TempDir()
	mapped(t, next, "east-2")
	if err := FreeOnceGone(next, "east-2"); err != nil {
		t.Fatal(err)
	}
	if kept, left := filesOf(t, unseen), filesOf(t, marked); kept != 1 || left != 0 {
		t.Errorf("the neighbour has %d files, and the folder that is gone %d; want 1 and 0", kept, left)
	}
}

// Otherwise the former folder would still be proved current, and only a peer that had heard the later one could say that it is not.
func TestANodeThatMovesLeavesNoMemoryWithItsFormerFolder(t *testing.T) {
	former := t.TempDir()
	mapped(t, former, "east-7")
	mapped(t, t.TempDir(), "east-7")
	if left := filesOf(t, former); left != 0 {
		t.Errorf("the former folder still has %d files", left)
	}
}

func TestANodeWaitsForItsPredecessorsMemoryToBeFreed(t *testing.T) {
	folder := t.TempDir()
	prefix, err := locate(folder)
	if err != nil {
		t.Fatal(err)
	}
	predecessor, err := os.Create(prefix + nodeSuffix("east-8"))
	if err == nil {
		err = unix.Flock(int(predecessor.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(50*time.Millisecond, func() { _ = predecessor.Close() })
	mapped(t, folder, "east-8")
}
