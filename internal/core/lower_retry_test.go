package core_test

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East takes over on disks that lack an epoch bump and some of its own writes, so a client's retry there has a lower epoch
// and a lower seq than its first try had in West. West then returns, and the first try is filed.
func TestARetryUnderALowerEpochIsNotMadeTwice(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	old := c.disks(east)
	c.restartWith(west, c.disks(west))
	c.converge()
	c.epochOfAWrite(east, "acme")
	c.must(east, put("acme", "a", "1", ""))
	c.must(east, move(west, "acme"))
	c.awaitOwner("acme", west)
	c.converge()
	order := func() *pb.Request { return put("acme", "order", "1", "once") }
	c.must(west, order())

	c.kill(west)
	c.restartWith(east, old)
	c.Run(10 * time.Second)
	c.must(east, vouch("disks"))
	c.must(east, confirmDown(west))
	c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(east, "some shards do not take over") })
	c.must(east, vouch("disks"))
	c.epochOfAWrite(east, "acme")
	retry := c.must(east, order()).GetCommit()
	c.bringBack(west)
	c.converge()

	c.must(east, get("acme", "order", retry.Token))
	if repeat := c.must(east, order()).GetCommit(); repeat.Token != retry.Token {
		t.Fatalf("the write is in force twice: at seq %d, and its repeat at seq %d", retry.Seq, repeat.Seq)
	}
}
