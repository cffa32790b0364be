package deletions

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// withAWriteThatGoesByName strands a tenant with its first write, and creates it again.
func withAWriteThatGoesByName(t *testing.T) (c *Cluster, creation, write *pb.StrandedWrite) {
	c = withAcme(t)
	c.Strand("acme", CreationByName("first", East), openingBalance())
	c.Must(West, CreationByName("second", East))
	c.BringBack(East)
	items := c.ItemsOfShop()
	return c, items[0], items[1]
}

func TestAResolvedWriteIsNotMadeOnceItsCreationIsDiscarded(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c, creation, write := withAWriteThatGoesByName(t)
		c.Must(West, inPlaceOf(write))
		c.Must(West, Resolve(creation.Id, true))
		c.Expect(pb.Code_CODE_CONFLICT, West, openingBalance())
	})
}

func TestAStrandedCommitIsNotReplayedInPlaceOfAWriteThatHasBecomeAnothers(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c, creation, write := withAWriteThatGoesByName(t)
		c.StrandInWest(inPlaceOf(write))
		c.BringBack(West)
		c.Must(East, Resolve(creation.Id, true))
		c.Must(East, openingBalance())
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Force(c.ItemsOfShop()[2].Id))
	})
}

func TestNoCommitResolvesAnothersWriteThroughAStrandedCommit(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c, creation, write := withAWriteThatGoesByName(t)
		c.StrandInWest(inPlaceOf(write))
		c.BringBack(West)
		c.Must(East, Resolve(creation.Id, true))
		c.Must(East, openingBalance())
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, inPlaceOf(c.ItemsOfShop()[2]))
	})
}
