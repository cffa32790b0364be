package faults

import (
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/system/shm"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Each fault returns what undoes it; finish calls whatever has not been called. A target is a node,
// a region or "witness". All of these are safe from any goroutine.

// fault makes one with do, once the alarms that it explains are allowed.
func (r *run) fault(kind, target string, explains cause.Faults, do func() error, undo ...func() error) func() {
	r.Alarms.Begin(target, explains)
	r.check(do())
	r.t.Logf("%7.3fs %s %s", r.Now().Seconds(), kind, target)
	end := r.Fault(kind, target)
	once := sync.OnceFunc(func() {
		end()
		r.t.Logf("%7.3fs end of %s %s", r.Now().Seconds(), kind, target)
		for _, step := range undo {
			r.check(step())
		}
		r.Alarms.End(target)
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

// outageOf returns what it is to a cluster that a target stops.
func outageOf(target string) cause.Faults {
	switch target {
	case "witness":
		return cause.WitnessAway
	case "east", "west":
		return cause.RegionDown
	}
	return cause.NodeDown
}

// lossOf returns what it is that a target loses its disks.
func lossOf(target string) cause.Faults {
	if outageOf(target) == cause.RegionDown {
		return cause.LostDisks
	}
	return cause.LostDisk
}

// crash ends the target's processes with stop, and then has spoil, if there is one, work on each node's disk.
func (r *run) crash(kind, target string, also cause.Faults, stop, spoil func(string) error) (restart func()) {
	if target == "witness" {
		also |= cause.NoWitness
	}
	return r.fault(kind, target, outageOf(target)|also, func() error {
		err := stop(target)
		if spoil != nil {
			r.each(target, spoil)
		}
		for _, node := range r.nodes(target) {
			r.Fault(history.Crash, node)()
		}
		return err
	}, func() error { return r.cluster.Start(target) })
}

func (r *run) kill(target string) (restart func()) {
	return r.crash("kill", target, 0, r.cluster.Kill, nil)
}

// powerOff is kill for machines that reboot, and so cannot prove that their disks are current.
func (r *run) powerOff(target string) (restart func()) {
	forget := func(node string) error { return shm.Forget(r.cluster.Node(node).Data) }
	return r.crash("power_off", target, cause.Blackout, r.cluster.Kill, forget)
}

// wipe kills the target and empties its disks.
func (r *run) wipe(target string) (restart func()) {
	return r.crash("wipe", target, lossOf(target), r.cluster.Kill, r.cluster.Wipe)
}

func (r *run) saveDisks(target string) { r.each(target, r.cluster.SaveDisk) }

// rollBack kills the target and gives it the disks that were saved.
func (r *run) rollBack(target string) (restart func()) {
	return r.crash("roll_back", target, lossOf(target), r.cluster.Kill, r.cluster.RestoreDisk)
}

func (r *run) each(target string, do func(node string) error) {
	for _, node := range r.nodes(target) {
		r.check(do(node))
	}
}

func (r *run) pause(target string) (resume func()) {
	pause := func() error { return r.cluster.Pause(target) }
	return r.fault("pause", target, outageOf(target), pause, func() error { return r.cluster.Resume(target) })
}

func (r *run) unblock(from, to string) func() error {
	return func() error { return r.cluster.Unblock(from, to) }
}

// block silences one direction.
func (r *run) block(from, to string) (heal func()) {
	explains := cause.Cut
	switch {
	case from == "witness" || to == "witness":
		explains = cause.WitnessAway
	case from[0] == to[0]: // inside a region
		explains = cause.NodeDown
	}
	block := func() error { return r.cluster.Block(from, to) }
	return r.fault("block", from+" to "+to, explains, block, r.unblock(from, to))
}

func (r *run) cut() (heal func()) {
	return r.fault(history.Cut, "", cause.Cut, r.cluster.Cut, r.unblock("east", "west"), r.unblock("west", "east"))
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
