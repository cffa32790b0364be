package core_test

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The disk that returns has trimmed the write's entry, and its Raft log no longer has the command.
func TestTheRetryOfAWriteThatOnlyItsRecordTellsOfIsMadeOnce(t *testing.T) {
	write := func() *pb.Request { return put("acme", "x", `"lost"`, "key") }
	withOnlyItsRecordFiled := func(t *testing.T) *cluster {
		c := stocked(t)
		disks := c.loseInBothRegions(func() {
			c.must(east, write())
			c.pushOutOfTheRaftLog()
		})
		c.handOver(1, disks[1])
		items := c.itemsFor("x")
		equal(c, "that its only item is incomplete", len(items) == 1 && items[0].Incomplete, true)
		return c
	}
	t.Run("it supersedes the item", func(t *testing.T) {
		c := withOnlyItsRecordFiled(t)
		c.must(west, write())
		c.converge()
		equal(c, "the item", c.itemsFor("x")[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
	})
	t.Run("it is refused once the item is forced", func(t *testing.T) {
		c := withOnlyItsRecordFiled(t)
		c.must(west, force(c.itemsFor("x")[0].Id))
		c.must(west, put("acme", "x", `"later"`, ""))
		c.expect(pb.Code_CODE_UNAVAILABLE, west, write())
		c.converge()
		c.readsEverywhere(east, "x", `"later"`)
	})
}
