package retries

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func deposit(tenant, key string) *pb.Request {
	request := Put(tenant, "", "", key)
	request.GetCommit().Ops = []*pb.Op{{Key: "balance", Add: &pb.Add{Path: "/n", By: 5}}}
	return request
}

func withABalance(t *testing.T) *Cluster {
	c := NewCluster(t, WithOneLog)
	c.UseRightCalendar()
	c.Create("acme", East)
	c.Must(East, Put("acme", "balance", `{"n":0}`, ""))
	c.Converge()
	return c
}

// The cut has closed West's last generation of keys, and the takeover comes just before the next one's end.
func TestARetryLateInItsHourIsMatchedAfterALongCut(t *testing.T) {
	c := withABalance(t)
	c.Create("local", West)
	c.Converge()
	c.Cut()
	c.Must(West, Put("local", "a", "1", "early"))
	c.Run(20 * time.Minute)
	c.Must(West, Put("local", "a", "2", "later"))
	c.Run(25 * time.Minute)
	c.Strand("acme", deposit("acme", "once"))
	c.Must(West, Put("local", "a", "3", "after"))
	c.Run(55 * time.Minute)
	c.Must(West, deposit("acme", "once"))
	for i := range 6 {
		c.Run(16 * time.Minute)
		c.Must(West, Put("local", "a", "4", string(rune('a'+i))))
	}
	c.BringBack(East)
	Equal(c, "the item's state", c.Ledger(West)[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
}

func TestAnAddThatADiskHandsOverAfterItsRetrysKeyIsNotMadeAgain(t *testing.T) {
	c := withABalance(t)
	c.Cut()
	c.Must(East, deposit("acme", "once"))
	disks := c.Disks(East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Must(West, deposit("acme", "once"))
	c.RestartWith(East, []*memfs.FS{memfs.NewCrashable(), memfs.NewCrashable(), memfs.NewCrashable()})
	c.Heal()
	c.Attend()
	c.Converge()
	c.Run(100 * time.Minute)
	c.HandOver(0, disks[0])
	item := c.Ledger(West)[0]
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(item.Id))
	Equal(c, "that it may be in force", item.MayBeInForce, true)
	c.WantRecord("balance", `{"n":5}`)
}
