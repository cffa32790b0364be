package takeovers

import (
	"strconv"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTheLaterOfTwoRivalsThatHadBothBeenDownWins(t *testing.T) {
	t.Parallel()
	for _, first := range []pb.Region{East, West} {
		t.Run(first.Name()+" first", func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			c.Sever()
			var epochs map[string]uint64
			for _, region := range []pb.Region{first, first, first.Other(), first, first.Other()} {
				c.Freeze(region.Other())
				epochs = c.TakeOverOnADate(region, NewYear(2030), epochs)
			}
			last := c.Must(first.Other(), Put("acme", "last", "1", "")).GetCommit()
			c.Thaw(first)
			c.Heal()
			Equal(c, "that the epoch does not fall as they meet", c.EpochOfAWrite(first, "acme") >= last.Epoch, true)
			c.Converge()
			c.Must(first, Get("acme", "last", last.Token))
		})
	}
}

// However far ahead the date, an epoch bump still raises the tenants of its takeover, and a double still holds their
// epochs.
func TestAnEpochBumpPassesATakeoverOfAnyDate(t *testing.T) {
	t.Parallel()
	for _, year := range []int{1970, 2049, 9999} {
		t.Run(strconv.Itoa(year), func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			c.Kill(East)
			kept := c.TakeOverOnADate(West, NewYear(year), nil)
			c.StartRegion(East)
			c.Converge()
			Equal(c, "that the epoch is below 2^53", c.DemandHigherEpochs(West, kept)["acme"] < 1<<53, true)
		})
	}
}

// One epoch bump takes an epoch past 32 bits, so an import must be able to name any.
func TestATenantThatBeginsAtTheHighestEpochHasRoomToRise(t *testing.T) {
	c := NewCluster(t)
	imported := Creation("acme", East)
	imported.GetCreateTenant().AfterEpoch = limits.AfterEpoch
	c.Must(East, imported)
	first := c.EpochOfAWrite(East, "acme")
	Equal(c, "its first epoch", first, limits.AfterEpoch+1)
	c.Converge()
	c.RestartWith(West, c.Disks(West))
	c.Converge()
	Equal(c, "its epoch after a bump", c.EpochOfAWrite(East, "acme"), first+EpochsPerBump)
}
