package budgets

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func commitToAcme(ops ...*pb.Op) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: ops}}}
}

func addToCounter(int) *pb.Request {
	return commitToAcme(&pb.Op{Key: "counter", Add: &pb.Add{Path: "/n", By: 1}})
}

// withCounter returns a cluster in which each add makes a document of so many bytes.
func withCounter(t *testing.T, bytes int) *Cluster {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Must(East, Put("acme", "counter", `{"n":0,"text":`+c.Noise(bytes)+`}`, ""))
	c.Converge()
	return c
}

func TestAddsToALargeRecordDoNotOutrunTheLink(t *testing.T) {
	c := withCounter(t, 100<<10)
	c.NarrowLink(2 << 20)
	for end := c.Now() + 8*time.Second; c.Now() < end && c.Tenant(East, "acme").Seq < 400; {
		c.Do(East, addToCounter(0))
	}
	c.Run(2 * time.Second)
	Equal(c, "the writes that West has, 2 s after the last", c.Tenant(West, "acme").Seq, c.Tenant(East, "acme").Seq)
}

func TestAddsTakeRoomByTheDocumentsThatTheyMake(t *testing.T) {
	const recordBytes, room = 100 << 10, 1 << 20
	c := withCounter(t, recordBytes)
	c.Checkpoint()
	leaveRoom(c, East, 8<<30/16+room)
	leader, _ := c.LeaderOf(East, "acme")
	for i := range 40 {
		leader.Core.Submit("test", []*pb.Request{addToCounter(i)}, func(*pb.Response) {})
	}
	c.Run(20 * time.Millisecond)
	if made := c.Tenant(East, "acme").Seq - 1; made == 0 || 2*made*recordBytes > 2*room {
		t.Fatalf("%d documents of %d bytes were made, with room for %d bytes", made, recordBytes, room)
	}
}

func TestCommitsThatFreeNothingDoNotUseUpTheRoomForDeletes(t *testing.T) {
	c := withCounter(t, 1)
	c.Create("bolt", East)
	c.Must(East, Put("bolt", "a", "1", ""))
	c.Cut()
	leaveRoom(c, East, floorBytes+16<<20)
	c.Expect(pb.Code_CODE_DISK_FULL, East, commitToAcme(&pb.Op{Key: "counter", Check: true, IfMatch: new("*")}))

	var missing []*pb.Op
	for i := range 500 {
		missing = append(missing, &pb.Op{Key: fmt.Sprint(strings.Repeat("k", 200), i)})
	}
	c.Must(East, commitToAcme(missing...))
	c.Run(time.Second)
	c.Expect(pb.Code_CODE_DISK_FULL, East, commitToAcme(missing...))
	c.Must(East, Put("bolt", "a", "", ""))
	c.Heal()
	c.Eventually("acme deletes again", func() bool { return c.Do(East, Put("acme", "counter", "", "")).GetError() == nil })
}

func TestManyTenantsTogetherDoNotUseUpTheRoomForDeletes(t *testing.T) {
	const tenants = 40
	c := withCounter(t, 1)
	for i := range tenants {
		c.Create(fmt.Sprint("waster", i), East)
	}
	c.Cut()
	leaveRoom(c, East, floorBytes+8<<20)
	var missing []*pb.Op
	for i := range 1000 {
		missing = append(missing, &pb.Op{Key: strings.Trim(Scrambled(fmt.Sprint(i)), `"`)})
	}
	taken := 0
	for i := range tenants {
		commit := commitToAcme(missing...)
		commit.GetCommit().Tenant = fmt.Sprint("waster", i)
		if c.Do(East, commit).GetError() == nil {
			taken += commit.SizeVT()
		}
		c.Run(time.Second)
	}
	if taken == 0 || taken > 1<<20 {
		t.Errorf("commits that freed nothing took %d bytes", taken)
	}
	c.Must(East, Put("acme", "counter", "", ""))
}
