package copies

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East's shards run all along, and their peers come back empty. Only East's directory knows that it had a successor.
func TestOriginalsListTheLossOfWhatTheirCopiesWrote(t *testing.T) {
	loseCopiesAndWest(t, func(*Cluster) {})
}

// Nothing that is left knows of the copies.
func TestOriginalsListTheLossThoughTheWitnessForgotTheirCopies(t *testing.T) {
	loseCopiesAndWest(t, func(c *Cluster) {
		c.Witness.Kill()
		c.BootWitnessAgain()
	})
}

// East has a lease again by the time that West comes back.
func TestOriginalsThatTookOverListTheLossOfWhatTheirCopiesWrote(t *testing.T) {
	loseCopiesAndWest(t, func(c *Cluster) {
		c.Witness.Kill()
		c.Run(5 * time.Second)
		c.Must(East, ConfirmWitnessStoppedToo(West))
		c.EpochOfAWrite(East, "acme")
		c.BootWitnessAgain()
	})
}

func loseCopiesAndWest(t *testing.T, meanwhile func(*Cluster)) {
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
	meanwhile(c)
	c.RestartWith(West, nil)
	c.Run(5 * time.Second)
	c.Recover()
	c.DemandEveryTenantWritable()

	isOfEast := func(loss *pb.Loss) bool {
		return strings.HasPrefix(loss.Window.Log, "east") && slices.Contains(loss.Tenants, "acme")
	}
	Equal(c, "that a loss of East's writes is listed", slices.ContainsFunc(c.Losses(East), isOfEast), true)
}
