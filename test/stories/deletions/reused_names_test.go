package deletions

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestOnlyTheRegionThatCreatesANameSaysInACutThatItHasNoTenantToDelete(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByAFailingLink}, func(t *testing.T) {
		c := withAcme(t)
		c.CutOff(East, Creation("shop", East))
		c.Run(5 * time.Second)
		for _, key := range []string{"", "once"} {
			c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, deletion("shop", key))
			c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, deletion("nobody", key))
		}
	})
}

func TestADeletionInACutDoesNotJoinThatOfAnEarlierTenant(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByAFailingLink}, func(t *testing.T) {
		c := withAcme(t)
		first := c.Begin(West, deletion("acme", "first"))
		c.Run(2 * time.Second)
		c.CutOff(East, Creation("acme", East))
		c.Run(5 * time.Second)
		c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, deletion("acme", "second"))
		c.Heal()
		c.Converge()
		second := c.Ended(West, c.Begin(West, deletion("acme", "second")), "done")
		Equal(c, "that they are one operation", second.Id == first.Id, false)
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Get("acme", "a", ""))
	})
}

func TestLaterDeletionsUnderANameDoNotKeepTheFirstRunning(t *testing.T) {
	c := withAcme(t)
	first := c.Begin(East, deletion("acme", ""))
	for end := c.Now() + 15*time.Second; c.Now() < end; {
		if c.Do(East, Creation("acme", East)).GetError() == nil {
			c.Begin(East, deletion("acme", ""))
		}
		c.Run(10 * time.Millisecond)
	}
	ask := &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: first.Id}}}
	Equal(c, "the first", c.Must(East, ask).GetOperation().State, "done")
}

func TestATokenStaysStrandedWhenAnotherTenantOfItsNameIsDeleted(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAnnStranded(t, openingBalance())
		c.BringBack(East)
		token := c.ItemsOfShop()[1].Token
		bringAnnBack(c)
		c.Converge()
		c.Expect(pb.Code_CODE_STRANDED, West, Get("shop", "balance", token))
	})
}

// An application may make its keys of creation from the name. The survivor cannot know that this one has been used.
func TestAStrandedDeletionSparesATenantThatWasCreatedAgainUnderTheSameKey(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByOldDisks}, func(t *testing.T) {
		t.Parallel()
		for name, strandedToo := range map[string]bool{"it is in force": false, "its next write is stranded": true} {
			t.Run(name, func(t *testing.T) {
				c := withAcme(t)
				c.Strand("acme", CreationUnder("shop", "shop", East), secretPut("shop", "old"), deletion("shop", "once"))
				c.Must(West, CreationUnder("shop", "shop", East))
				c.Must(West, Put("shop", "new", "1", ""))
				c.BringBack(East)
				c.Ended(West, c.Begin(West, deletion("shop", "once")), "done")
				wantEmptyLedger(c)
				if strandedToo {
					c.StrandInWest(Put("shop", "next", "2", ""))
					c.BringBack(West)
					Equal(c, "the replays that are refused", c.ReplayAll(East), "")
					c.Converge()
					c.ReadsTenant("shop", "next", "2")
				}
				c.ReadsTenant("shop", "new", "1")
				c.Ended(West, c.Begin(West, deletion("shop", "again")), "done")
				c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Get("shop", "new", ""))
			})
		}
	})
}

func TestTheOtherRegionTellsAnOldTokenNothingOfTheNextTenant(t *testing.T) {
	c := withAcme(t)
	asFirst := c.TokenOf(East, "holder", "acme")
	deleteAcme(c, East)
	createSuccessor(c)
	write := Put("acme", "a", "1", "")
	write.GetCommit().Epoch = 1
	c.Expect(pb.Code_CODE_FORBIDDEN, West, asFirst(write))
	c.Cut()
	c.Run(5 * time.Second)
	c.Expect(pb.Code_CODE_FORBIDDEN, West, asFirst(Put("acme", "a", "1", "")))
}

func TestAStrandedDeletionTakesItsTenantThoughThatWasReplayedAgain(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		c.Strand("acme", CreationUnder("shop", "shop", East), secretPut("shop", "old"))
		c.BringBack(East)
		c.StrandInWest(Resolve(c.ItemsOfShop()[0].Id, false), deletion("shop", ""))
		Equal(c, "the replays that are refused", c.ReplayAll(East), "")
		c.BringBack(West)
		c.Run(5 * time.Second)
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Get("shop", "old", ""))
	})
}

func TestADeletionOfATombstoneJoinsThatOfItsOwnTenant(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByAFailingLink}, func(t *testing.T) {
		c := withAcme(t)
		c.Begin(East, deletion("acme", ""))
		c.Run(2 * time.Second)
		c.CutOff(East, Creation("acme", East))
		c.Run(5 * time.Second)
		second := c.Begin(East, deletion("acme", ""))
		Equal(c, "the operation that is joined", c.Begin(East, deletion("acme", "")).Id, second.Id)
	})
}
