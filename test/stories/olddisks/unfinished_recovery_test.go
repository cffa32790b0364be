package olddisks

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	. "tidewell.dev/homeport/test/stories"
)

// West has taken over and abandoned its log. East is recovered alone, and gets only as far as raising its epochs.
func TestAnAbandonedLogDoesNotGiveWayToARecoveryThatOnlyRaisedEpochs(t *testing.T) {
	c := NewCluster(t, smallBudget, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	kept := c.Overspend(West, "acme")
	c.Kill(West)

	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, c.Dated(ConfirmDown(West)))
	c.Must(East, Vouch("region"))
	var terms cache.Terms
	c.Eventually("east has raised its epochs", func() bool {
		for s := range c.Nodes[East][0].Core.Replicas {
			terms = s.Terms()
		}
		return terms.EpochBumps != 0
	})
	Equal(c, "its shard's term", terms.Term, ownership.FirstTerm)
	c.Kill(East)

	c.Attend()
	c.StartRegion(West)
	c.BringBack(East)
	for i, token := range kept {
		c.Must(East, Get("acme", fmt.Sprint(i), token))
	}
	c.EpochOfAWrite(East, "acme")
}

// East has trimmed its logs and given up its records for a re-seed. West then loses its disks, and takes over again.
func TestAReseedListsTheLossesOfBothLogs(t *testing.T) {
	c := NewCluster(t, smallBudget, func(config *core.Config) { config.Shards = 1 })
	empty := c.Disks(West)
	c.Create("acme", East)
	c.Run(30 * time.Second)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Overspend(West, "acme")
	c.StartRegion(East)
	for reseeding := false; !reseeding; c.Run(time.Millisecond) {
		for s := range c.Nodes[East][0].Core.Replicas {
			reseeding = s.Status().Ready && s.ShardState().Phase >= ownership.Phase_PHASE_SALVAGING
		}
		Equal(c, "that the re-seed is overdue", c.Now() > 5*time.Minute, false)
	}
	takeOverFromEmptyDisks(c, West, empty)
	c.Insist(West, Creation("shop", West), "")

	c.Attend()
	c.BringBack(East)
	listed := map[string]bool{}
	for _, loss := range c.Losses(West) {
		listed[loss.Window.Log] = true
	}
	Equal(c, "the logs with a loss", fmt.Sprint(listed), "map[east.0:true west.0:true]")
}
