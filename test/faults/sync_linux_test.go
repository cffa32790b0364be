package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// No fault of a process can show a missing sync, and neither can a virtual machine's power loss if the
// log is written past the kernel's cache. So this asks the kernel what a real one could take: pages
// that are dirty, and whatever went to the drive's own cache with no order to make it durable.
func TestAnAcknowledgedWriteIsInNoCache(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	c.Must(c.Do("east-0", http.MethodPut, "/v1/tenants/acme", `{"home":"east"}`).OK())
	for i := range 20 {
		harness.Eventually(t, "a write", func() error {
			return c.Do("east-0", http.MethodPut, "/v1/tenants/acme/records/order", fmt.Sprintf(`{"crates":%d}`, i)).OK()
		})
		for _, node := range []string{"east-0", "east-1", "east-2"} {
			// Something newer may be on its way to the disk. The kernel by itself takes half a minute.
			pid, deadline := c.Node(node).PID, time.Now().Add(5*time.Second)
			for err := logIsDurable(t, pid); err != nil; err = logIsDurable(t, pid) {
				if time.Now().After(deadline) {
					t.Fatalf("%s: %v", node, err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

// logIsDurable looks at each segment of the Raft log that a process has open.
func logIsDurable(t *testing.T, pid int) (err error) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	segments := 0
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.Contains(path, "/copies/log/") {
			segments++
			err = errors.Join(err, syncsWhatBypassesTheCache(descriptor, path), hasNoDirtyPages(t, path))
		}
	}
	if segments == 0 {
		return errors.New("it has no log open")
	}
	return err
}

func syncsWhatBypassesTheCache(descriptor, path string) error {
	info, err := os.ReadFile(strings.Replace(descriptor, "/fd/", "/fdinfo/", 1))
	if err != nil {
		return err
	}
	var position, flags int
	if _, err := fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags); err != nil {
		return err
	}
	if flags&unix.O_DIRECT != 0 && flags&unix.O_DSYNC == 0 {
		return fmt.Errorf("%s is written with O_DIRECT but not O_DSYNC", path)
	}
	return nil
}

func hasNoDirtyPages(t *testing.T, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		t.Skipf("this kernel does not say which pages are dirty, as Linux 6.5 does: %v", err)
	}
	if n := pages.Dirty + pages.Writeback; n > 0 {
		return fmt.Errorf("%d pages of %s are only in memory", n, path)
	}
	return nil
}
