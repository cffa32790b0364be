package copies

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// East's shards run all along, and their peers come back empty. Only East's directory knows that it had a successor.
func TestOriginalsListTheLossOfWhatTheirCopiesWrote(t *testing.T) {
	knownissue.Expect(t, 232, "a loss of East's writes is listed is false")
	c := NewClusterWithATenantEach(t, ManualFailover)
	originals := slices.Clone(c.Nodes[East])
	c.ReplaceAtTheSameAddressesOn((*Node).Synced, originals, new([]*Node))
	c.Recover()
	c.EpochOfAWrite(East, "acme")

	c.Kill(East)
	c.Kill(West)
	copy(c.Nodes[East], originals)
	route := c.Route
	c.Route = func(_ *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.Concat(route(c.Witness, to), route(originals[0].Machine, to))
	}
	c.RestartWith(West, nil)
	c.Run(5 * time.Second)
	c.Recover()
	c.DemandEveryTenantWritable()

	isOfEast := func(loss *pb.Loss) bool {
		return strings.HasPrefix(loss.Window.Log, "east") && slices.Contains(loss.Tenants, "acme")
	}
	Equal(c, "that a loss of East's writes is listed", slices.ContainsFunc(c.Losses(East), isOfEast), true)
}
