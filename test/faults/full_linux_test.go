package faults

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/history"
)

const (
	namespaceVariable = "HOMEPORT_TEST_IN_NAMESPACE"
	smallDiskBytes    = 512 << 20
)

func TestAFillingDisk(t *testing.T) {
	if !inNamespace(t) {
		return
	}
	const spare = 16 << 20
	r := startOnSmallDisks(t)
	before := r.write(east, eastShop)

	r.Alarms.Allow(cause.FullDisk)
	full := r.Fault("fill", "east")
	for _, path := range r.ballast("east") {
		r.cluster.Must(fill(path, spare))
	}
	// Each try is a new write. One may be applied before the disk is measured, and its repeat must not be called not applied.
	var call *history.Call
	r.eventually("east has a full disk", func() error {
		if call = r.Ask(east, r.newWrite(eastShop)); call.Code() != pb.Code_CODE_DISK_FULL {
			return errors.New(call.String())
		}
		return nil
	})
	if !call.NotApplied() {
		t.Errorf("the outcome is unknown: %v", call)
	}
	r.must(east, read(eastShop, "note", before.Token))
	r.must(east, read(westShop, "note", r.write(west, westShop).Token))

	r.makeRoom("east")
	full()
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
}

// writeNoise puts records of 384 KiB that do not compress.
func (r *run) writeNoise(records int) {
	noise := make([]byte, 384<<10)
	for i := range records {
		_, _ = rand.Read(noise)
		r.write(east, eastShop, put(fmt.Sprint("noise-", i), fmt.Sprintf(`{"noise":"%s"}`, base64.StdEncoding.EncodeToString(noise))))
	}
}

// A node returns on an old disk, which has room for the shard only in place of the old replica.
func TestAShardThatDoesNotFitTwiceIsSent(t *testing.T) {
	if !inNamespace(t) {
		return
	}
	// The shard takes about 50 MiB and then 75, with its outbox. Of the spare room, 16 MiB are kept from snapshots.
	const victim, spare = "east-2", 56 << 20
	// The checker reads the whole log back, which takes minutes under the race detector.
	r := start(t, local.Options{Shards: 1, Memory: "256MiB", Settings: []string{"log-retention=1h"}})
	r.writeNoise(50)
	restart := r.kill(victim)
	r.saveDisks(victim)
	restart()
	r.ready(victim)
	r.writeNoise(30) // more than the Raft log keeps

	restart = r.rollBack(victim)
	r.mountSmallDisk(victim)
	r.Alarms.Allow(cause.FullDisk)
	r.cluster.Must(fill(r.ballast(victim)[0], spare))
	restart()
	r.ready(victim)
	if log := r.cluster.LogTail(victim, 10_000); !strings.Contains(log, "the disk cannot hold both") {
		t.Errorf("the shard fitted twice:\n%s", log)
	}
	r.finishUnharmed()
}

func TestDeletesEmptyAFullDisk(t *testing.T) {
	if !inNamespace(t) {
		return
	}
	const records, spare = 60, 16 << 20
	r := startOnSmallDisks(t)
	r.writeNoise(records)
	r.settled()

	r.Alarms.Allow(cause.FullDisk)
	full := r.Fault("fill", "east")
	for _, path := range r.ballast("east") {
		r.cluster.Must(fill(path, spare))
	}
	r.until(east, r.newWrite(eastShop), "has a full disk", func(c *history.Call) bool { return c.Code() == pb.Code_CODE_DISK_FULL })
	for i := range records {
		if call := r.Ask(east, r.newWrite(eastShop, remove(fmt.Sprint("noise-", i)))); call.Code() == pb.Code_CODE_DISK_FULL {
			t.Fatalf("a delete was refused: %v", call)
		}
	}
	r.status(east, "has room on every disk", func(s *pb.StatusResponse) bool {
		return !strings.Contains(strings.Join(s.Alarms, "\n"), "the disk of ")
	})
	full()
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
}

// Something else takes every byte of a leader's disk at once.
func TestANodeGoesOnFromItsReserve(t *testing.T) {
	if !inNamespace(t) {
		return
	}
	r := startOnSmallDisks(t)
	const victim = "east-0" // to which leadership returns
	r.status(east, "is led by "+victim, func(s *pb.StatusResponse) bool { return leaderIn(s) == victim })
	before := r.write(east, eastShop)
	r.crash("fill", victim, cause.FullDisk, r.fillUntilStopped, nil)()

	r.ready(victim)
	r.eventually(victim+" serves a read", func() error {
		if call := r.AskNode(victim, read(eastShop, "note", before.Token)); !call.OK() {
			return errors.New(call.String())
		}
		return nil
	})
	r.status(east, "raises the alarm", func(s *pb.StatusResponse) bool {
		return strings.Contains(strings.Join(s.Alarms, "\n"), "the disk of "+victim)
	})
	// It would refuse writes if it led, and a node that is well has the lead back by then.
	for until := time.Now().Add(5 * time.Second); time.Now().Before(until); {
		r.writesAll(east, allTenants(east)...)
	}

	r.makeRoom(victim)
	r.eventually("the reserve is held again", func() error {
		_, err := os.Stat(filepath.Join(r.cluster.Node(victim).Data, "RESERVE"))
		return err
	})
	r.finishUnharmed()
}

// It also takes the reserves, of a whole region, during a cut. So nobody else has the last write.
func TestARegionWaitsForRoom(t *testing.T) {
	if !inNamespace(t) {
		return
	}
	r := startOnSmallDisks(t)
	heal := r.cut()
	last := r.write(east, eastShop)
	for _, node := range r.nodes("east") {
		r.cluster.Must(os.Remove(filepath.Join(r.cluster.Node(node).Data, "RESERVE")))
	}
	restart := r.crash("fill", "east", cause.FullDisk, r.fillUntilStopped, nil)
	for range 2 {
		r.cluster.Must(r.cluster.Start("east"))
		r.stoppedForRoom(r.nodes("east")...)
	}

	r.makeRoom("east")
	restart()
	heal()
	r.must(west, read(eastShop, "note", last.Token))
	r.finishUnharmed()
	for _, node := range r.nodes("east") {
		if log := r.cluster.LogTail(node, 10_000); strings.Contains(log, "setting it aside") || strings.Contains(log, "erasing") {
			t.Errorf("%s took a full disk for a damaged one:\n%s", node, log)
		}
	}
}

// fillUntilStopped leaves the target no room. A node of a region may see its peers stop before it
// has anything more to write, so all but the first are then killed.
// A node that has measured its disk in time logs nothing large, and only its checkpoint stops. It is killed too.
func (r *run) fillUntilStopped(target string) error {
	nodes := r.nodes(target)
	for _, path := range r.ballast(target) {
		r.cluster.Must(fill(path, 0))
	}
	r.eventually("a node stops", func() error {
		if i := slices.IndexFunc(nodes, func(node string) bool { return !r.cluster.Running(node) }); i >= 0 {
			r.stoppedForRoom(nodes[i])
			return nil
		}
		if slices.ContainsFunc(nodes, func(node string) bool {
			return strings.Contains(r.cluster.LogTail(node, 10_000), "a checkpoint waits for room on the disk; nothing is lost")
		}) {
			return nil
		}
		noise := make([]byte, 256<<10) // more than a log has been grown by in advance
		_, _ = rand.Read(noise)
		r.Ask(east, r.newWrite(eastShop, put("noise", fmt.Sprintf(`{"noise":"%x"}`, noise))))
		return errors.New("all are running")
	})
	return r.cluster.Kill(target)
}

func (r *run) stoppedForRoom(nodes ...string) {
	r.t.Helper()
	for _, node := range nodes {
		r.eventually(node+" stops, and says why", func() error {
			if log := r.cluster.LogTail(node, 3); r.cluster.Running(node) || !strings.Contains(log, "the disk is full; nothing is lost") {
				return errors.New(log)
			}
			return nil
		})
	}
}

func (r *run) makeRoom(target string) {
	for _, path := range r.ballast(target) {
		r.cluster.Must(os.Remove(path))
	}
}

// ballast names a file on each of the target's disks, for a test to fill them with.
func (r *run) ballast(target string) (paths []string) {
	for _, node := range r.nodes(target) {
		paths = append(paths, filepath.Join(r.cluster.Node(node).Data, "ballast"))
	}
	return paths
}

// startOnSmallDisks gives each of East's nodes a file system of its own.
func startOnSmallDisks(t *testing.T) *run {
	r := start(t, local.Options{ManualFailover: true})
	restart := r.kill("east")
	for _, node := range r.nodes("east") {
		r.mountSmallDisk(node)
	}
	restart()
	r.writesAll(east, allTenants(east)...)
	r.everyNodeReady()
	return r
}

// inNamespace reports whether the test is in a user namespace, where anyone may mount a small file
// system. If it is not, it has been run again in one.
func inNamespace(t *testing.T) bool {
	if os.Getenv(namespaceVariable) != "" {
		return true
	}
	t.Parallel()
	harness.Binary(t)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), namespaceVariable+"=1")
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
	return false
}

// mountSmallDisk moves the data of a node that is down onto a file system of its own.
func (r *run) mountSmallDisk(node string) {
	dir, aside := r.cluster.Node(node).Data, filepath.Join(r.cluster.Dir, "saved", node)
	r.saveDisks(node)
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", smallDiskBytes)); err != nil {
		r.t.Skipf("this machine allows no mounts in a user namespace: %v", err)
	}
	r.t.Cleanup(func() { r.check(unix.Unmount(dir, unix.MNT_DETACH)) })
	r.cluster.Must(os.CopyFS(dir, os.DirFS(aside)))
}

// fill makes a file that leaves only so much of its file system free, though others write meanwhile.
func fill(path string, spare int64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for err = unix.ENOSPC; errors.Is(err, unix.ENOSPC); {
		var disk unix.Statfs_t
		if err = unix.Statfs(path, &disk); err == nil {
			err = unix.Fallocate(int(file.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-spare)
		}
	}
	return errors.Join(err, file.Close())
}
