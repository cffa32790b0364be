package shard_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// This story is here because only this package can propose a command as release 0.2.0 did.
func TestALeaderRefusesTheRetryOfAResolvedWriteBeforeTheUpgradeIsFinished(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	write := func() *pb.Request { return Put("shop", "order", `"stranded"`, "order") }
	c.Create("acme", East)
	c.Strand("acme", CreationUnder("first", "shop", East), write())
	c.Must(West, CreationUnder("second", "shop", East))
	c.BringBack(East)

	commit := Put("shop", "order", `"merged"`, "").GetCommit()
	commit.Resolves = []string{c.ItemsOfShop()[1].Id}
	for s := range c.Leader(West, 0).Core.Replicas {
		command := &shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}}
		Equal(c, "the refusal", s.ProposeAsSecondRelease(command), nil)
	}
	c.Run(time.Second)
	Equal(c, "the write's state", c.ItemsOfShop()[1].State.Name(), "superseded")

	c.Expect(pb.Code_CODE_CONFLICT, West, write())
	c.Expect(pb.Code_CODE_CONFLICT, East, write())
	c.Must(West, Put("shop", "other", "1", "other"))
	c.Upgrade()
	c.Expect(pb.Code_CODE_CONFLICT, West, write())
}
