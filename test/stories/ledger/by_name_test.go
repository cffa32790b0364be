package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestOnlyWritesThatGoByNameFollowACreationThatIsRepeatedByName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Parallel()
		const all = "creation plain retried own"
		for name, story := range map[string]struct {
			first, again *pb.Request
			refused      string
			seq          uint64
		}{
			"both are by name":     {CreationByName("1", East), CreationByName("2", East), "creation own", 2},
			"their homes differ":   {CreationByName("1", East), CreationByName("2", West), all, 1},
			"the first has a key":  {CreationUnder("ann", "shop", East), CreationByName("2", East), all, 1},
			"the second has a key": {CreationByName("1", East), CreationUnder("bob", "shop", East), all, 1},
		} {
			t.Run(name, func(t *testing.T) {
				c := NewCluster(t, WithOneLog)
				c.Create("acme", East)
				c.Part()
				c.Must(East, story.first)
				asFirst := c.TokenOf(East, "first", "shop")
				retried := func() *pb.Request { return Put("shop", "retried", "2", "once") }
				c.Strand("acme", Put("shop", "plain", "1", ""), retried(), asFirst(Put("shop", "own", "3", "")))
				c.Must(West, story.again)
				c.Must(West, retried())
				c.BringBack(East)
				Equal(c, "what is refused", c.ReplayAll(West), story.refused)
				Equal(c, "the writes that it has had", c.Must(West, Get("shop", "retried", "")).GetGet().Seq, story.seq)
				c.Expect(pb.Code_CODE_FORBIDDEN, West, asFirst(Get("shop", "retried", "")))
				seen := c.Must(West, c.TokenOf(West, "second", "shop")(LedgerOfShop())).GetListStranded().Items
				Equal(c, "the items that the second tenant's token sees", len(seen), 0)
				c.Must(West, Force(c.Ledger(West)[0].Id))
				Equal(c, "what is refused once the two are one", c.ReplayAll(West), "")
			})
		}
	})
}
