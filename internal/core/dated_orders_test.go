package core_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// takeOverOnADate is takeOverAfterAStall, by an operator whose calendar began the story on that date.
func (c *cluster) takeOverOnADate(survivor pb.Region, began time.Time, than map[string]uint64) (epochs map[string]uint64) {
	c.Helper()
	c.stall(survivor)
	c.Run(3 * time.Second)
	order := confirmDown(survivor.Other())
	order.GetFailover().UnixMs = began.Add(c.Now()).UnixMilli()
	c.must(survivor, order)
	c.Run(6 * time.Second)
	return c.demandHigherEpochs(survivor, than)
}

// asGiven dates the words and orders of a story that runs under TestWithDates. Other stories send what they have made,
// which unless they say otherwise has no date, as from a caller of release 0.1.0.
func (c *cluster) asGiven(request *pb.Request) *pb.Request {
	isWord := request.GetFailover() != nil || request.GetVouch() != nil
	if !isWord || *dateOf(request) != 0 || !strings.HasPrefix(c.Name(), "TestWithDates/") {
		return request
	}
	return c.dated(request.CloneVT())
}

// dated gives a word or an order the date of an operator whose calendar is right.
func (c *cluster) dated(request *pb.Request) *pb.Request {
	return onDate(c.today().UnixMilli(), request)
}

func dateOf(request *pb.Request) *int64 {
	if order := request.GetFailover(); order != nil {
		return &order.UnixMs
	}
	return &request.GetVouch().UnixMs
}

func onDate(unixMs int64, request *pb.Request) *pb.Request {
	*dateOf(request) = unixMs
	return request
}

func newYear(year int) time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }

func TestTheLaterOfTwoRivalsThatHadBothBeenDownWins(t *testing.T) {
	t.Parallel()
	for _, first := range []pb.Region{east, west} {
		t.Run(first.Name()+" first", func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			c.sever()
			var epochs map[string]uint64
			for _, region := range []pb.Region{first, first, first.Other(), first, first.Other()} {
				c.freeze(region.Other())
				epochs = c.takeOverOnADate(region, newYear(2030), epochs)
			}
			last := c.must(first.Other(), put("acme", "last", "1", "")).GetCommit()
			c.thaw(first)
			c.heal()
			equal(c, "that the epoch does not fall as they meet", c.epochOfAWrite(first, "acme") >= last.Epoch, true)
			c.converge()
			c.must(first, get("acme", "last", last.Token))
		})
	}
}

// However far ahead the date, an epoch bump still raises the tenants of its takeover, and a double still holds their
// epochs.
func TestAnEpochBumpPassesATakeoverOfAnyDate(t *testing.T) {
	t.Parallel()
	for _, year := range []int{1970, 2049, 9999} {
		t.Run(strconv.Itoa(year), func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			c.kill(east)
			kept := c.takeOverOnADate(west, newYear(year), nil)
			c.start(east)
			c.converge()
			equal(c, "that the epoch is below 2^53", c.demandHigherEpochs(west, kept)["acme"] < 1<<53, true)
		})
	}
}

// One epoch bump takes an epoch past 32 bits, so an import must be able to name any.
func TestATenantThatBeginsAtTheHighestEpochHasRoomToRise(t *testing.T) {
	c := newCluster(t)
	imported := creation("acme", east)
	imported.GetCreateTenant().AfterEpoch = limits.AfterEpoch
	c.must(east, imported)
	first := c.epochOfAWrite(east, "acme")
	equal(c, "its first epoch", first, limits.AfterEpoch+1)
	c.converge()
	c.restartWith(west, c.disks(west))
	c.converge()
	equal(c, "its epoch after a bump", c.epochOfAWrite(east, "acme"), first+epochsPerBump)
}
