package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

func (h *Host) hear(from machine.Sender, heartbeat *replicapb.NodeHeartbeat) {
	heartbeat.Wanted = true
	h.peerSet.Receive(from, codec.Encode(heartbeat))
}

// hearFrom has a host hear a heartbeat in which another node says that it hears this one.
func (h *Host) hearFrom(other *node) {
	h.hear(other.m.Self(), &replicapb.NodeHeartbeat{
		Hears: h.m.Self().BootID, Disk: other.host.peerSet.Disk(other.name), PeerDisks: []*replicapb.Disk{h.peerSet.Disk(h.name)},
	})
}

// A process ends if it is told that another runs under its name. A node that has just woken cannot know that (bug 396).
func TestOnlyANodeThatHasJustBeenHeardHasTakenAnothersPlace(t *testing.T) {
	for pause, want := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
		c := running(t, 3, 1)
		c.settle()
		b := c.node("b")
		b.m.Pause()
		c.Run(pause)

		var refusal replicapb.NodeHeartbeat
		c.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) { _ = refusal.UnmarshalVT(body) }
		another := c.node("c").m.Self()
		another.BootID++
		b.host.hear(another, &replicapb.NodeHeartbeat{Disk: &replicapb.Disk{Generation: 1, Name: 1}})
		if heard := slices.ContainsFunc(refusal.PeerDisks, (*replicapb.Disk).GetHeard); !refusal.Refusal || heard != want {
			t.Errorf("after a pause of %v it answers %v", pause, &refusal)
		}
	}
}

// However long it calls. Or else two former machines could take their names back through each other (bug 275).
func TestWhatARunningNodesNamesakeSaysOfDisksIsNotBelieved(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	b, original := c.node("b").host, c.node("c")
	namesake := original.m.Self()
	namesake.Address = "former-" + namesake.Address
	namesake.BootID++
	generation := b.DiskGeneration("a")
	tellOfALaterDisk := func(from machine.Sender, own *replicapb.Disk) {
		later := &replicapb.Disk{Node: "a", Generation: generation + 1, Name: 1}
		b.hear(from, &replicapb.NodeHeartbeat{Disk: own, PeerDisks: []*replicapb.Disk{later}})
	}

	for range 100 {
		tellOfALaterDisk(namesake, &replicapb.Disk{Generation: b.DiskGeneration("c") + 1, Name: 1})
		if b.DiskGeneration("a") != generation {
			t.Fatal("b has outdated a's disk on the word of c's namesake")
		}
		c.Run(100 * time.Millisecond)
	}
	tellOfALaterDisk(original.m.Self(), original.host.peerSet.Disk("c"))
	if b.DiskGeneration("a") != generation+1 {
		t.Error("b does not believe the same of c itself")
	}
}

// Bug 1802. Only a's refusal lets c take a new ID, and a refuses only what reaches it.
func TestAPeerThatTellsOfALaterDiskIsAnsweredWhereItCallsFrom(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	copied, moved := c.node("c").host, c.node("a").m.Self()
	moved.Address = "later-" + moved.Address
	c.kill(c.node("a"), c.node("b"))
	c.Run(5 * time.Second)
	answered := false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		answered = answered || to == moved.Peer && topic == machine.TopicHeartbeat
	}
	later := &replicapb.Disk{Node: "c", Generation: copied.DiskGeneration("c") + 1, Name: 1}
	copied.hear(moved, &replicapb.NodeHeartbeat{Wanted: true, Disk: copied.peerSet.Disk("a"), PeerDisks: []*replicapb.Disk{later}})
	c.Run(time.Second)
	if !answered {
		t.Error("c calls a only at its former address")
	}
}
