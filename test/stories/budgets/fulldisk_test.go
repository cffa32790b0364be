package budgets

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// floorBytes is what deletes must leave of a disk of 8 GiB.
const floorBytes = 64 << 20

func TestAFullDiskTakesDeletes(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("acme", "b", "1", ""))
	for _, n := range c.Nodes[East] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 8 << 30})
	}
	c.Run(2 * time.Second)
	c.Expect(pb.Code_CODE_DISK_FULL, East, Put("acme", "c", "1", ""))
	mixed := Put("acme", "a", "", "")
	mixed.GetCommit().Ops = append(mixed.GetCommit().Ops, &pb.Op{Key: "c", Value: []byte("1")})
	c.Expect(pb.Code_CODE_DISK_FULL, East, mixed)

	c.Must(East, Put("acme", "a", "", ""))
	c.Must(West, Put("acme", "b", "", ""))
	c.Must(East, SetQuota("acme", new(uint64(0))))
}

// Until the other region has a delete, its undo holds the record. So deletes that came all at once could take the last of the disk.
func TestDeletesTakeAFullDisksRoomOnlySlowly(t *testing.T) {
	const records, recordBytes, room = 60, 100 << 10, 4 << 20
	c := NewCluster(t)
	c.Create("acme", East)
	for i := range records {
		c.Must(East, Put("acme", fmt.Sprint(i), c.Noise(recordBytes), ""))
	}
	for _, n := range c.Nodes[East] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: floorBytes + room, TotalBytes: 8 << 30})
	}
	c.Run(2 * time.Second)
	deleted := 0
	var remove func(key string)
	remove = func(key string) {
		c.Next(East).Core.Submit("test", []*pb.Request{Put("acme", key, "", "")}, func(r *pb.Response) {
			if e := r.GetError(); e == nil {
				deleted++
			} else {
				Equal(c, "whether the refusal passes", e.Code.Passing(), true)
				c.After(time.Second, func() { remove(key) })
			}
		})
	}
	for i := range records {
		remove(fmt.Sprint(i))
	}
	c.Run(2 * time.Second)
	Equal(c, "whether the first deletes left half of the room", deleted > 0 && deleted*recordBytes < room/2, true)
	c.Eventually("all are deleted", func() bool { return deleted == records })
}

// leaveRoom has a region's disks of 8 GiB report so many bytes free, whatever is written, and waits until they have been measured.
func leaveRoom(c *Cluster, region pb.Region, bytes uint64) {
	for _, n := range c.Nodes[region] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 8 << 30})
	}
	c.Run(2 * time.Second)
}

// The writes come all at once, so neither a measurement nor a checkpoint is made between them.
func TestWritesThatAreNotYetOnTheDiskCountAsUsed(t *testing.T) {
	const recordBytes, room = 100 << 10, 1 << 20
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	leaveRoom(c, East, 8<<30/16+room)
	saved, began := 0, c.Now()
	for i := 0; c.Now() < began+500*time.Millisecond && i < 40; i++ {
		switch e := c.Do(East, Put("acme", fmt.Sprint(i), c.Noise(recordBytes), "")).GetError(); {
		case e == nil:
			saved++
		case e.Code != pb.Code_CODE_DISK_FULL || e.OutcomeUnknown:
			t.Fatal(e)
		}
	}
	if saved == 0 || 2*saved*recordBytes > room { // Each is a record, and an entry of the outbox.
		t.Fatalf("%d writes of %d bytes were accepted, with room for %d bytes", saved, recordBytes, room)
	}
}

func TestDeletesAreRefusedBelowAFloor(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	leaveRoom(c, East, floorBytes-1<<20)
	for _, key := range []string{"a", "absent"} {
		if e := c.Do(East, Put("acme", key, "", "")).GetError(); e.GetCode() != pb.Code_CODE_DISK_FULL || e.OutcomeUnknown {
			t.Fatalf("the delete of %q got %v", key, e)
		}
	}
	c.Must(East, Get("acme", "a", ""))
	leaveRoom(c, East, floorBytes+1<<20)
	c.Must(East, Put("acme", "a", "", ""))
}

func TestTheOtherRegionsWritesDoNotTakeTheLastOfADisk(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", West)
	c.Converge()
	leaveRoom(c, East, floorBytes/4)
	c.Must(West, Put("acme", "a", "1", ""))
	c.Run(5 * time.Second)
	Equal(c, "the writes that East has", c.Tenant(East, "acme").Seq, 0)
	leaveRoom(c, East, floorBytes-1<<20)
	c.Converge()
	Equal(c, "the writes that East has", c.Tenant(East, "acme").Seq, 1)
}

// Leadership goes to the one node that has room. If that took writes for as long as it had room itself, the other two would stop.
func TestALeaderWithRoomDoesNotFillTheDisksOfItsMajority(t *testing.T) {
	for name, oneHasStopped := range map[string]bool{"both are up": false, "one has stopped": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			c.Create("far", West)
			c.Converge()
			leader, followers := c.LeaderOf(East, "acme")
			leave := func(bytes uint64) {
				for _, n := range followers {
					n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 8 << 30})
				}
				c.Run(5 * time.Second)
			}
			write := func(document string) pb.Code {
				return c.DoAt(leader, Put("acme", "a", document, "")).GetError().GetCode()
			}
			if oneHasStopped {
				followers[0].Kill()
			}
			leave(400 << 20)
			Equal(c, "the answer to a put", write("1"), pb.Code_CODE_DISK_FULL)
			Equal(c, "the answer to a delete", write(""), 0)

			leave(floorBytes / 4)
			Equal(c, "the answer to a delete below the floor", write(""), pb.Code_CODE_DISK_FULL)
			c.Must(West, Put("far", "a", "1", ""))
			c.Run(5 * time.Second)
			Equal(c, "the writes that East has of West's", c.Tenant(East, "far").Seq, 0)

			leave(4 << 30)
			Equal(c, "the answer to a put once there is room", write("1"), 0)
			c.Eventually("East has West's write", func() bool { return c.Tenant(East, "far").Seq == 1 })
		})
	}
}

func TestTheRepeatOfAWriteIsNeverCalledNotAppliedForWantOfRoom(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Must(East, SetQuota("acme", new(uint64(1_100_000))))
	leaveRoom(c, East, 8<<30/16+16<<20)
	c.Cut()
	c.Run(3 * time.Second)
	first := c.Must(East, Put("acme", "a", "1", "key")).GetCommit()
	repeat := func(when string) {
		if r := c.Do(East, Put("acme", "a", "1", "key")); r.GetCommit().GetToken() != first.Token {
			t.Errorf("%s, the repeat got %v", when, r)
		}
	}
	overwrite(c, "acme", c.Noise(700_000), 30, time.Second)
	c.Expect(pb.Code_CODE_OVERLOADED, East, Put("acme", "b", "1", "another"))
	repeat("past the bound on its backlog")

	leaveRoom(c, East, 400<<20)
	c.Expect(pb.Code_CODE_DISK_FULL, East, Put("acme", "b", "1", "another"))
	for _, room := range []uint64{400 << 20, floorBytes / 2} {
		leaveRoom(c, East, room)
		if e := c.Do(East, Put("acme", "a", "1", "key")).GetError(); e.GetCode() != pb.Code_CODE_DISK_FULL || !e.OutcomeUnknown {
			t.Errorf("with %d MiB free, the repeat got %v", room>>20, e)
		}
	}
}

// The other two rightly go on taking writes. A real disk would be full by the end, and its node would stop.
func TestAFollowerTakesNoMoreThanItsDiskHasRoomFor(t *testing.T) {
	const writes = 4
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	leader, followers := c.LeaderOf(East, "acme")
	followers[0].Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 8 << 30})
	c.Run(5 * time.Second)
	outboxEnd := func() (end uint64) {
		followers[0].Core.Replicas(func(s *shard.Shard) bool { end = s.ShardState().Outbox.End; return true })
		return end
	}
	before := outboxEnd()
	for i := range writes {
		c.DoAt(leader, Put("acme", fmt.Sprint(i), c.Noise(700_000), ""))
	}
	c.Run(time.Second)
	if outboxEnd() >= before+writes {
		t.Errorf("a follower with 1 MiB free took all %d writes of 700 kB", writes)
	}
}

// Small writes would fill it as surely. It is needed again once the other follower is down.
func TestAFullFollowerFallsBehindAndCatchesUpOnceItCan(t *testing.T) {
	for name, ends := range map[string]func(c *Cluster, full, other *Node){
		"it is given room": func(_ *Cluster, full, _ *Node) {
			full.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 4 << 30, TotalBytes: 8 << 30})
		},
		"it is needed": func(_ *Cluster, _, other *Node) { other.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			leader, followers := c.LeaderOf(East, "acme")
			full := followers[0]
			full.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: floorBytes / 8, TotalBytes: 8 << 30})
			c.Run(5 * time.Second)
			outboxEnd := func(n *Node) (end uint64) {
				n.Core.Replicas(func(s *shard.Shard) bool { end = s.ShardState().Outbox.End; return true })
				return end
			}
			before := outboxEnd(full)
			for i := range 20 {
				Equal(c, "the answer to a put", c.DoAt(leader, Put("acme", "a", fmt.Sprint(i), "")).GetError().GetCode(), 0)
				c.Run(500 * time.Millisecond)
			}
			Equal(c, "the end of the full follower's outbox", outboxEnd(full), before)
			Equal(c, "what is read through it", string(c.DoAt(full, Get("acme", "a", "")).GetGet().GetValue()), "19")

			ends(c, full, followers[1])
			c.Eventually("it catches up", func() bool { return outboxEnd(full) == outboxEnd(leader) })
		})
	}
}

// smallDisks has West own a tenant, and East's one shard be led by the only node of East with a large disk. It returns that node,
// and a function that sets the free bytes of the other two.
func smallDisks(t *testing.T) (c *Cluster, leader *Node, leave func(bytes uint64)) {
	c = NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Create("far", West)
	c.Converge()
	leader, followers := c.LeaderOf(East, "acme")
	return c, leader, func(bytes uint64) {
		for _, n := range followers {
			n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: smallDiskBytes})
		}
		c.Run(5 * time.Second)
	}
}

const smallDiskBytes, smallFloorBytes = 512 << 20, smallDiskBytes / 64

// Each follower has some room for the other region's entries, but not for this one. Neither may leave it to the other.
func TestTwoFullFollowersDoNotLeaveALargeEntryToEachOther(t *testing.T) {
	for name, proposed := range map[string]bool{"the leader knows their room": false, "it has proposed it by then": true} {
		t.Run(name, func(t *testing.T) {
			c, leader, leave := smallDisks(t)
			large := Put("far", "a", c.Noise(700_000), "")
			for _, key := range []string{"b", "c", "d"} {
				large.GetCommit().Ops = append(large.GetCommit().Ops, &pb.Op{Key: key, Value: []byte(c.Noise(700_000))})
			}
			const free = smallFloorBytes + 3<<19
			if proposed {
				var isLarge bool
				c.Sent = func(from machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) {
					isLarge = from.Peer == leader.Peer && len(body) > 1<<20
				}
				c.Blocked = func(machine.Peer, machine.Peer) bool { return isLarge }
				c.Must(West, large)
				leave(free)
				c.Heal()
			} else {
				leave(free)
				c.Must(West, large)
			}
			c.Run(10 * time.Second)
			Equal(c, "the answer to a delete", c.DoAt(leader, Put("acme", "a", "", "")).GetError().GetCode(), 0)
			Equal(c, "that East has taken the write", c.Tenant(East, "far").Seq == 1, proposed)

			leave(smallDiskBytes / 2)
			c.Eventually("East has West's write", func() bool { return c.Tenant(East, "far").Seq == 1 })
		})
	}
}

// The followers are not yet nearly full, and the writes come before they are measured again.
func TestALeaderCountsWhatItsFollowersHaveYetToMeasure(t *testing.T) {
	const recordBytes, room = 100 << 10, 1 << 20
	c, leader, leave := smallDisks(t)
	c.Must(East, SetQuota("acme", new(uint64(1<<30))))
	leave(smallDiskBytes/16 + room)
	saved := 0
	for i := range 40 {
		leader.Core.Submit("test", []*pb.Request{Put("acme", fmt.Sprint(i), c.Noise(recordBytes), "")}, func(r *pb.Response) {
			if r.GetError() == nil {
				saved++
			}
		})
	}
	if c.Run(50 * time.Millisecond); saved == 0 || 2*saved*recordBytes > room {
		t.Errorf("%d writes of %d bytes were accepted, with room for %d bytes", saved, recordBytes, room)
	}
}

// Something else has filled both followers' disks since the write was proposed. If they took it they would stop, and the directory with them.
func TestFollowersDeclineWhatTheyHaveNoRoomForThoughTheyAreNeeded(t *testing.T) {
	c, leader, leave := smallDisks(t)
	var isLarge bool
	c.Sent = func(from machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) {
		isLarge = from.Peer == leader.Peer && len(body) > 500_000
	}
	c.Blocked = func(machine.Peer, machine.Peer) bool { return isLarge }
	c.Must(West, Put("far", "a", c.Noise(700_000), ""))
	leave(1 << 20)
	c.Heal()
	c.Run(5 * time.Second)
	Equal(c, "the writes that East has of West's", c.Tenant(East, "far").Seq, 0)
	Equal(c, "the answer to a put", c.DoAt(leader, Put("acme", "a", "1", "")).GetError().GetCode(), pb.Code_CODE_DISK_FULL)
	leave(smallDiskBytes / 2)
	c.Eventually("East has West's write", func() bool { return c.Tenant(East, "far").Seq == 1 })
}
