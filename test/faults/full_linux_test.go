package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/history"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

const inNamespace = "HOMEPORT_TEST_IN_NAMESPACE"

// The test runs itself again in a user namespace, where anyone may mount a small file system.
func TestAFillingDisk(t *testing.T) {
	if os.Getenv(inNamespace) == "" {
		t.Parallel()
		runInNamespace(t)
		return
	}
	const size, spare = 512 << 20, 16 << 20
	r := start(t, local.Options{ManualFailover: true})
	restart := r.kill("east")
	var ballast []string
	for _, node := range r.nodes("east") {
		ballast = append(ballast, filepath.Join(r.mountSmallDisk(node, size), "ballast"))
	}
	restart()
	before := r.write(east, eastShop)

	full := r.Fault("fill", "east")
	for _, path := range ballast {
		r.cluster.Must(fill(path, spare))
	}
	call := r.until(east, r.newWrite(eastShop), "has a full disk", func(c *history.Call) bool { return c.Code() == pb.Code_CODE_DISK_FULL })
	if !call.NotApplied() {
		t.Errorf("the outcome is unknown: %v", call)
	}
	r.must(east, read(eastShop, "note", before.Token))
	r.must(east, read(westShop, "note", r.write(west, westShop).Token))

	for _, path := range ballast {
		r.cluster.Must(os.Remove(path))
	}
	full()
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
}

func runInNamespace(t *testing.T) {
	harness.Binary(t)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inNamespace+"=1")
	// The same ids inside as outside, so that it shares the machine with the other tests.
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getuid(), HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getgid(), HostID: os.Getgid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN},
	}
	output, err := child.CombinedOutput()
	switch {
	case child.Process == nil:
		t.Skipf("this machine allows no user namespaces: %v", err)
	case err != nil:
		t.Fatalf("%v\n%s", err, output)
	case bytes.Contains(output, []byte("--- SKIP")):
		t.Skipf("%s", output)
	}
}

// mountSmallDisk moves the data of a node that is down onto a file system of its own.
func (r *run) mountSmallDisk(node string, size int) string {
	dir, aside := r.cluster.Node(node).Data, filepath.Join(r.cluster.Dir, "saved", node)
	r.saveDisks(node)
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		r.t.Skipf("this machine allows no mounts in a user namespace: %v", err)
	}
	r.t.Cleanup(func() { r.check(unix.Unmount(dir, unix.MNT_DETACH)) })
	r.cluster.Must(os.CopyFS(dir, os.DirFS(aside)))
	return dir
}

// fill makes a file that leaves only so much of its file system free.
func fill(path string, spare int64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	var disk unix.Statfs_t
	if err = unix.Statfs(path, &disk); err == nil {
		err = unix.Fallocate(int(file.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-spare)
	}
	return errors.Join(err, file.Close())
}
