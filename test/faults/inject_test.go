package faults

import (
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/system/shm"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Each fault returns what undoes it; finish calls whatever has not been called. A target is a node,
// a region or "witness". All of these are safe from any goroutine.

func (r *run) fault(kind, target string, done error, undo ...func() error) func() {
	r.check(done)
	r.t.Logf("%7.3fs %s %s", r.Now().Seconds(), kind, target)
	end := r.Fault(kind, target)
	once := sync.OnceFunc(func() {
		end()
		r.t.Logf("%7.3fs end of %s %s", r.Now().Seconds(), kind, target)
		for _, step := range undo {
			r.check(step())
		}
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.undos = append(r.undos, once)
	return once
}

func (r *run) check(err error) {
	if err != nil {
		r.t.Error(err)
	}
}

func (r *run) nodes(target string) []string {
	var names []string
	for _, node := range r.layout.Nodes() {
		if node.Name == target || strings.HasPrefix(node.Name, target+"-") {
			names = append(names, node.Name)
		}
	}
	return names
}

func (r *run) crash(kind, target string, done error) (restart func()) {
	for _, node := range r.nodes(target) {
		r.Fault(history.Crash, node)()
	}
	return r.fault(kind, target, done, func() error { return r.cluster.Start(target) })
}

func (r *run) kill(target string) (restart func()) {
	return r.crash("kill", target, r.cluster.Kill(target))
}

// powerOff is kill for machines that reboot, and so cannot prove that their disks are current.
func (r *run) powerOff(target string) (restart func()) {
	r.check(r.cluster.Kill(target))
	r.each(target, func(node string) error { return shm.Forget(r.cluster.Node(node).Data) })
	return r.crash("power_off", target, nil)
}

// wipe kills the target and empties its disks.
func (r *run) wipe(target string) (restart func()) {
	r.check(r.cluster.Kill(target))
	r.each(target, r.cluster.Wipe)
	return r.crash("wipe", target, nil)
}

func (r *run) saveDisks(target string) { r.each(target, r.cluster.SaveDisk) }

// rollBack kills the target and gives it the disks that were saved.
func (r *run) rollBack(target string) (restart func()) {
	r.check(r.cluster.Kill(target))
	r.each(target, r.cluster.RestoreDisk)
	return r.crash("roll_back", target, nil)
}

func (r *run) each(target string, do func(node string) error) {
	for _, node := range r.nodes(target) {
		r.check(do(node))
	}
}

func (r *run) pause(target string) (resume func()) {
	return r.fault("pause", target, r.cluster.Pause(target), func() error { return r.cluster.Resume(target) })
}

func (r *run) unblock(from, to string) func() error {
	return func() error { return r.cluster.Unblock(from, to) }
}

// block silences one direction.
func (r *run) block(from, to string) (heal func()) {
	return r.fault("block", from+" to "+to, r.cluster.Block(from, to), r.unblock(from, to))
}

func (r *run) cut() (heal func()) {
	return r.fault(history.Cut, "", r.cluster.Cut(), r.unblock("east", "west"), r.unblock("west", "east"))
}

// isolate cuts a region from the other and from the witness.
func (r *run) isolate(region string) (heal func()) {
	return together(r.cut(), r.block(region, "witness"), r.block("witness", region))
}

func together(undos ...func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// loseDisks allows a region a loss window, until end is called.
func (r *run) loseDisks(region pb.Region) (end func()) {
	return r.Fault(history.LostDisks, region.Name())
}

// outlastLease sleeps for longer than it takes a lease to lapse and a silent region to be taken over.
func outlastLease() { time.Sleep(10 * time.Second) }
