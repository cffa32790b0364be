package mirroring

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	. "tidewell.dev/homeport/test/stories"
)

// This is why the checker has yetToGiveWay. Every word is true, and East cannot know that West has abandoned its log.
func TestALaterRivalRepeatsAnAnswerAndThenGivesWayToAnAbandonedLog(t *testing.T) {
	c := NewCluster(t, TinyBudget, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	c.Cut()
	write := Put("acme", "order", "1", "key")
	first := c.Must(East, write).GetCommit()
	c.Isolate(East) // Had it been down, it could not tell how old the key is, and would refuse the repeat.
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 100)
	c.Run(10 * time.Second)

	c.Kill(West)
	c.Heal()
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	c.Eventually("East repeats its answer", func() bool { return c.Do(East, write).GetCommit().GetToken() == first.Token })

	c.BringBack(West)
	Equal(c, "the ledger's item", c.Ledger(West)[0].Token, first.Token)
	Equal(c, "the record", c.Document("acme", "order"), "")
}

// A rival that was down cannot tell how old the key is. It must not make the write again, nor say that it was never made.
func TestALaterRivalThatWasDownRefusesTheRepeatAndThenGivesWayToAnAbandonedLog(t *testing.T) {
	c := NewCluster(t, TinyBudget, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	c.Cut()
	write := Put("acme", "order", "1", "key")
	first := c.Must(East, write).GetCommit()
	c.Crash(East)
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 100)
	c.Run(10 * time.Second)

	c.Kill(West)
	c.StartRegion(East)
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	c.Eventually("East refuses the repeat", func() bool {
		refusal := c.Do(East, write).GetError()
		return strings.Contains(refusal.GetDetail(), "is in force") && refusal.OutcomeUnknown
	})
	Equal(c, "the seq", c.Tenant(East, "acme").Seq, first.Seq)

	c.BringBack(West)
	Equal(c, "the ledger's item", c.Ledger(West)[0].Token, first.Token)
	Equal(c, "the record", c.Document("acme", "order"), "")
}
