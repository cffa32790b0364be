package shard_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	. "tidewell.dev/homeport/test/stories"
)

// This story is here because only this package can propose a command as release 0.2.0 did.
func TestAHistoryThatAnEarlierReleaseShortenedIsMended(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	for i := range 150 { // They take several pages.
		c.Must(East, Creation(fmt.Sprint("a", i), East))
	}
	c.Create("acme", East)
	c.MoveThereAndBack("acme")
	c.Cut()
	var bumps uint64
	for range 50 {
		bumps = generation.Next(bumps)
		for s := range c.Leader(East, 0).Core.Replicas {
			bump := &shardpb.Command{Body: &shardpb.Command_EpochBumps{EpochBumps: bumps}}
			Equal(c, "the refusal of a bump", s.ProposeAsSecondRelease(bump), nil)
		}
		c.Run(50 * time.Millisecond)
	}
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.StartRegion(East)
	c.Run(30 * time.Second)
	c.Converge()
}
