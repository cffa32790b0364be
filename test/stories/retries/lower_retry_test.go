package retries

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East takes over on disks that lack an epoch bump and some of its own writes, so a client's retry there has a lower epoch
// and a lower seq than its first try had in West. West then returns, and the first try is filed.
func TestARetryUnderALowerEpochIsNotMadeTwice(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	old := c.Disks(East)
	c.RestartWith(West, c.Disks(West))
	c.Converge()
	c.EpochOfAWrite(East, "acme")
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Move(West, "acme"))
	c.AwaitOwner("acme", West)
	c.Converge()
	order := func() *pb.Request { return Put("acme", "order", "1", "once") }
	c.Must(West, order())

	c.Kill(West)
	c.RestartWith(East, old)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, ConfirmDown(West))
	c.Eventually("the shards ask for their word", func() bool { return c.HasAlarm(East, "some shards do not take over") })
	c.Must(East, Vouch("disks"))
	c.EpochOfAWrite(East, "acme")
	retry := c.Must(East, order()).GetCommit()
	c.BringBack(West)
	c.Converge()

	c.Must(East, Get("acme", "order", retry.Token))
	if repeat := c.Must(East, order()).GetCommit(); repeat.Token != retry.Token {
		t.Fatalf("the write is in force twice: at seq %d, and its repeat at seq %d", retry.Seq, repeat.Seq)
	}
}
