package indexes

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A hold expires in a cut, and an order then needs it to be gone. The expiry is undone, so it must be made again.
func TestAnOrderThatFollowedAStrandedExpiryIsReplayed(t *testing.T) {
	atBothLevels(t, func(t *testing.T, level func(*core.Config)) {
		c := withCarts(t, level)
		c.Must(East, together(cart(c, "checked", 30*time.Second), cart(c, "taken", 30*time.Second)))
		c.Must(East, Put("acme", "stock", `{"n":5}`, ""))
		c.Converge()
		c.Cut()
		c.Must(East, cart(c, "made-in-the-cut", 30*time.Second))
		wantKept(c, East, "stock")
		sale := &pb.Op{Key: "stock", Add: &pb.Add{Path: "/n", By: -1}}
		taken := cart(c, "taken", time.Hour).GetCommit().Ops[0]
		taken.IfAbsent = true
		c.Strand("acme", commitOf(taken, sale), putOff("taken"),
			commitOf(&pb.Op{Key: "checked", Check: true, IfAbsent: true}, sale),
			commitOf(&pb.Op{Key: "made-in-the-cut", Check: true, IfAbsent: true}, sale))
		c.BringBack(East)
		for _, item := range c.Ledger(West) {
			c.Run(time.Minute)
			c.Must(West, Force(item.Id))
		}
		wantKept(c, West, "stock taken")
		c.WantRecord("stock", `{"n":2}`)
	})
}
