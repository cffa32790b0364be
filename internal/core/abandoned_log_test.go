package core_test

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
)

// This is why the checker has yetToGiveWay. Every word is true, and East cannot know that West has abandoned its log.
func TestALaterRivalRepeatsAnAnswerAndThenGivesWayToAnAbandonedLog(t *testing.T) {
	c := newCluster(t, tinyBudget, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	c.cut()
	write := put("acme", "order", "1", "key")
	first := c.must(east, write).GetCommit()
	c.isolate(east) // Had it been down, it could not tell how old the key is, and would refuse the repeat.
	c.awaitOwner("acme", west)
	c.putFiller(west, 100)
	c.Run(10 * time.Second)

	c.kill(west)
	c.heal()
	c.Run(10 * time.Second)
	c.must(east, confirmDown(west))
	c.eventually("East repeats its answer", func() bool { return c.do(east, write).GetCommit().GetToken() == first.Token })

	c.bringBack(west)
	equal(c, "the ledger's item", c.ledger(west)[0].Token, first.Token)
	equal(c, "the record", c.document("acme", "order"), "")
}

// A rival that was down cannot tell how old the key is. It must not make the write again, nor say that it was never made.
func TestALaterRivalThatWasDownRefusesTheRepeatAndThenGivesWayToAnAbandonedLog(t *testing.T) {
	c := newCluster(t, tinyBudget, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	c.cut()
	write := put("acme", "order", "1", "key")
	first := c.must(east, write).GetCommit()
	c.crash(east)
	c.awaitOwner("acme", west)
	c.putFiller(west, 100)
	c.Run(10 * time.Second)

	c.kill(west)
	c.start(east)
	c.Run(10 * time.Second)
	c.must(east, confirmDown(west))
	c.eventually("East refuses the repeat", func() bool {
		refusal := c.do(east, write).GetError()
		return strings.Contains(refusal.GetDetail(), "is in force") && refusal.OutcomeUnknown
	})
	equal(c, "the seq", c.tenant(east, "acme").Seq, first.Seq)

	c.bringBack(west)
	equal(c, "the ledger's item", c.ledger(west)[0].Token, first.Token)
	equal(c, "the record", c.document("acme", "order"), "")
}
