package ordering

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East forgets that it gave the tenant away, and writes it on a false word. The move had shifted no number.
func TestAnOrderIsNotReplayedWithANumberThatWasGivenAfterAMove(t *testing.T) {
	c := NewCluster(t, WithOneLog, TwoSites)
	c.Create("acme", East)
	c.Must(East, order("first"))
	c.Converge()
	old := c.Disks(East)
	c.Must(East, Move(West, "acme"))
	c.AwaitOwner("acme", West)
	Equal(c, "West's number", lastNumber(c, West, order("west")), 2)
	c.Converge()

	c.Cut()
	c.RestartWith(East, old)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	Equal(c, "East's number", lastNumber(c, East, order("east")), 2)
	c.Heal()
	c.Attend()
	c.Converge()
	item := c.ItemsFor("east")[0]
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(item.Id))
	Equal(c, "its conflict", item.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_GUARD)
}
