package indexes

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// rivals has each region take over in turn, beginning with West, and answer some requests alone. The last one wins.
func rivals(c *Cluster, turns ...[]*pb.Request) {
	c.Helper()
	c.Converge()
	c.Sever()
	var epochs map[string]uint64
	survivor := East
	for _, requests := range turns {
		c.Freeze(survivor)
		survivor = survivor.Other()
		epochs = c.TakeOverOnADate(survivor, NewYear(2030), epochs)
		mustAll(c, survivor, requests...)
	}
	c.Thaw(survivor.Other())
	c.Heal()
	c.Converge()
}

func turn(requests ...*pb.Request) []*pb.Request { return requests }

func unique(name string) *pb.Request { return define(name, true, "/seat") }

// of turns a request about acme's index into one about another tenant's.
func of(tenant string, request *pb.Request) *pb.Request {
	if put := request.GetPutIndex(); put != nil {
		put.Tenant = tenant
	} else {
		request.GetDeleteIndex().Tenant = tenant
	}
	return request
}

func TestAnIndexThatARivalRedefinedOftenIsKept(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	seatMany(c, 50)
	c.Must(East, seats("x"))
	var often []*pb.Request
	for range 40 {
		often = append(often, drop("x"), unique("x"))
	}
	rivals(c, often, nil)
	awaitState(c, East, "x", pb.IndexReady)
	wantIndexes(c, "acme", "x!")
}

func TestADropOfAnIndexThatItsRegionNeverHeardOfStands(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	rivals(c, turn(seats("x"), seats("y")), turn(drop("x"), unique("z")), nil)
	wantIndexes(c, "acme", "y z!")
}

func TestARetryAtALaterRivalOutranksNothing(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	first := func() *pb.Request { return keyed("first", seats("x")) }
	second := func() *pb.Request { return keyed("second", seats("y")) }
	rivals(c, turn(first(), drop("x"), second(), drop("y")), turn(first()))
	c.Must(East, second())
	wantIndexes(c, "acme", "")
}

func TestAnIndexThatFindsNoRoomAfterRivalsIsShownAsFailed(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Must(East, seats("z"))
	var full []*pb.Request
	for i := range 7 {
		full = append(full, seats(fmt.Sprint(i)))
	}
	rivals(c, turn(seats("a"), seats("b"), drop("z")), full)
	wantIndexes(c, "acme", "0 1 2 3 4 5 6 a b:failed")
	c.Must(East, seat("k", 1))
	Equal(c, "the index", listed(c, East, "a"), "k")
}

func TestATenantWhoseCreationIsStrandedComesBackWithItsIndexes(t *testing.T) {
	creation := func(key string) *pb.Request {
		return creationWith(key, "newco", West, seats("dropped"), seats("first"))
	}
	for name, story := range map[string]struct {
		again func(c *Cluster, item string)
		want  string
	}{
		"replayed": {func(c *Cluster, item string) { c.Must(East, Resolve(item, false)) }, "first later!"},
		"retried":  {func(c *Cluster, _ string) { c.Must(East, creation("k")) }, "first later!"},
		"forced": {func(c *Cluster, item string) {
			mustAll(c, East, creationWith("other", "newco", West, seats("own")), Force(item))
		}, "first later! own"},
		"left to another": {func(c *Cluster, _ string) { c.Must(East, CreationUnder("other", "newco", West)) }, ""},
		"discarded": {func(c *Cluster, item string) {
			c.Must(East, Resolve(item, true))
			c.Run(time.Second)
			c.Must(East, CreationUnder("k", "newco", West))
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			rivals(c, turn(creation("k"), of("newco", unique("later")), of("newco", drop("dropped"))), nil)
			list := &pb.ListStrandedRequest{Tenant: new("newco"), Kind: pb.KindCreation}
			page := c.Must(East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded()
			story.again(c, page.Items[0].Id)
			c.Run(time.Second)
			wantIndexes(c, "newco", story.want)
		})
	}
}
