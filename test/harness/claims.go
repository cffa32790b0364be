package harness

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/local"
)

// Tests of different packages are different processes, so they share the machine through locks on
// files, which the kernel gives back however a process ends.

func openLock(t testing.TB, name string) *os.File {
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("homeport-claims-%d", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// awaitLock waits for a name, and locks it until the file is closed.
func awaitLock(t testing.TB, name string) *os.File {
	file := openLock(t, name)
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	return file
}

// claim locks a name until the test ends, and reports whether it was free.
func claim(t testing.TB, name string) bool {
	file := openLock(t, name)
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		_ = file.Close()
		return false
	}
	t.Cleanup(func() { _ = file.Close() })
	return true
}

// The ranges lie below the ports that Linux and macOS hand to outgoing connections.
const (
	firstPort  = 10000
	portRanges = 22
)

// Ports waits until the machine has cores for one more cluster, and returns the first of 1,000 ports
// that are the test's own.
func Ports(t testing.TB) int {
	coresOf(t, usualCores)
	for {
		for i := range portRanges {
			if base := firstPort + i*local.Ports; unused(base) && claim(t, fmt.Sprint("ports-", base)) {
				return base
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// unused looks for programs that know nothing of claims, on the ports that a small cluster takes.
func unused(base int) bool {
	for _, first := range []int{0, 3 * local.MostNodes, local.Ports - 20} {
		for port := base + first; port < base+first+20; port++ {
			if socket, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				_ = socket.Close()
				return false
			}
		}
	}
	return true
}
