package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The disk that returns has trimmed the write's entry, and its Raft log no longer has the command.
func TestTheRetryOfAWriteThatOnlyItsRecordTellsOfIsMadeOnce(t *testing.T) {
	write := func() *pb.Request { return Put("acme", "x", `"lost"`, "key") }
	withOnlyItsRecordFiled := func(t *testing.T) *Cluster {
		c := Stocked(t)
		disks := c.LoseInBothRegions(func() {
			c.Must(East, write())
			c.PushOutOfTheRaftLog()
		})
		c.HandOver(1, disks[1])
		items := c.ItemsFor("x")
		Equal(c, "that its only item is incomplete", len(items) == 1 && items[0].Incomplete, true)
		return c
	}
	t.Run("it supersedes the item", func(t *testing.T) {
		c := withOnlyItsRecordFiled(t)
		c.Must(West, write())
		c.Converge()
		Equal(c, "the item", c.ItemsFor("x")[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
	})
	t.Run("it is refused once the item is forced", func(t *testing.T) {
		c := withOnlyItsRecordFiled(t)
		c.Must(West, Force(c.ItemsFor("x")[0].Id))
		c.Must(West, Put("acme", "x", `"later"`, ""))
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, write())
		c.Converge()
		c.ReadsEverywhere(East, "x", `"later"`)
	})
}
