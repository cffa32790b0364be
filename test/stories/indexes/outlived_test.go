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

// Bob's hold is still open. But Ann's is in force, by her retry, and her next write puts its time off.
func TestAnEarlierGuardFreesNoRecordThatALaterWriteHasMade(t *testing.T) {
	c := withCarts(t)
	c.Must(East, Put("acme", "stock", `{"n":5}`, ""))
	c.Converge()
	hold := func(key string) *pb.Request {
		put := cart(c, "seat", time.Minute).GetCommit().Ops[0]
		put.IfAbsent = true
		request := commitOf(put, &pb.Op{Key: "stock", Add: &pb.Add{Path: "/n", By: -1}})
		request.GetCommit().IdempotencyKey = &key
		return request
	}
	anns := hold("ann")
	c.Strand("acme", hold("bob"), commitOf(&pb.Op{Key: "seat"}), anns, putOff("seat"))
	c.Must(West, anns)
	c.BringBack(East)
	wantKept(c, West, "seat stock")
}
