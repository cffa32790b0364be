package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestRetriesOutOfOrderMakeNoConflictForALaterWrite(t *testing.T) {
	write := func(n string) *pb.Request { return Put("acme", "a", n, "k"+n) }
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Strand("acme", write("1"), write("2"), write("3"))
	c.Must(West, write("2"))
	c.Must(West, write("1"))
	c.BringBack(East)
	Equal(c, "that a replay is refused", c.ReplayAll(West) != "", false)
}

func TestRetriesOutOfOrderAreForgivenOnceTheUpgradeIsFinished(t *testing.T) {
	write := func(n string) *pb.Request { return Put("acme", "a", n, "k"+n) }
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("acme", East)
	c.Strand("acme", write("1"), write("2"), write("3"))
	c.Must(West, write("2"))
	c.Must(West, write("1"))
	c.BringBack(East)
	Equal(c, "the ledger", c.Outline(), "superseded, superseded, open written")
	Equal(c, "the refused records", c.ReplayAll(West), "a")
	c.Upgrade()
	Equal(c, "the refused records", c.ReplayAll(West), "")
}
