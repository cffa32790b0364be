package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func TestRetriesOutOfOrderMakeNoConflictForALaterWrite(t *testing.T) {
	knownissue.Expect(t, 1132, "that a replay is refused is true")
	write := func(n string) *pb.Request { return Put("acme", "a", n, "k"+n) }
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Strand("acme", write("1"), write("2"), write("3"))
	c.Must(West, write("2"))
	c.Must(West, write("1"))
	c.BringBack(East)
	Equal(c, "that a replay is refused", c.ReplayAll(West) != "", false)
}
