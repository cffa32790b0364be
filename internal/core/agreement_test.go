package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// agreementStep is one of the messages in which the regions agree an epoch bump that West has proposed.
type agreementStep struct {
	from    pb.Region
	reaches func(*leasepb.Reservation) uint64
}

var agreementSteps = map[string]agreementStep{
	"West proposes": {west, (*leasepb.Reservation).GetProposed},
	"East shares":   {east, (*leasepb.Reservation).GetShared},
	"West agrees":   {west, (*leasepb.Reservation).GetAgreed},
	"East agrees":   {east, (*leasepb.Reservation).GetAgreed},
}

// vouchAmidAgreement restarts West while East has no lease, cuts the link just before that step arrives,
// and vouches for West. The word is true: West was not taken over, and has its own disks.
func vouchAmidAgreement(t *testing.T, step agreementStep) *cluster {
	c := newCluster(t)
	c.attend()
	c.create("acme", east)
	c.create("bolt", west)
	c.witness.Kill()
	c.kill(west)
	c.Run(6 * time.Second)
	var sent bool
	c.dropFrom(step.from, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		isStep := topic == machine.TopicGrant && e.UnmarshalVT(body) == nil &&
			step.reaches(e.GetAsk().GetLeaseRecord().GetReservation())+step.reaches(e.GetRegionAnswer().GetReservation()) > 0
		sent = sent || isStep
		return isStep
	})
	c.start(west)
	equal(c, "that the agreement gets that far", c.RunUntil(20*time.Second, func() bool { return sent }), true)
	c.cut()
	c.must(west, vouch("region"))
	return c
}

// takeOverFromFrozen freezes the other region, so that the operator's word is true. The witness must be dead, if there is one.
func (c *cluster) takeOverFromFrozen(survivor pb.Region, than map[string]uint64) (epochs map[string]uint64) {
	c.Helper()
	c.freeze(survivor.Other())
	c.Run(3 * time.Second)
	c.must(survivor, confirmWitnessStoppedToo(survivor.Other()))
	c.Run(10 * time.Second)
	return c.demandHigherEpochs(survivor, than)
}

func TestNoEpochFallsThoughAVouchCutsAnAgreementShort(t *testing.T) {
	t.Parallel()
	for name, step := range agreementSteps {
		t.Run(name, func(t *testing.T) {
			c := vouchAmidAgreement(t, step)
			c.stall(west)
			forgotten := c.takeOverFromFrozen(west, nil)
			c.restartWith(west, nil)
			c.heal()
			c.thaw(east)
			// West's re-seed waits for the witness, which East cannot tell from one that still serves West's earlier machines.
			for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(200 * time.Millisecond) {
				for _, tenant := range []string{"acme", "bolt"} {
					if commit := c.do(east, put(tenant, "a", "1", "")).GetCommit(); commit != nil && commit.Epoch <= forgotten[tenant] {
						t.Fatalf("%s was written under epoch %d, and then under %d", tenant, forgotten[tenant], commit.Epoch)
					}
				}
			}
			c.witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.config.Witness}, 0)
			witness.New(c.witness)
			c.demandHigherEpochs(east, forgotten)
		})
	}
}

func TestTheLaterRivalHasHigherEpochsThoughAVouchCutsAnAgreementShort(t *testing.T) {
	t.Parallel()
	for name, step := range agreementSteps {
		for _, first := range []pb.Region{east, west} {
			t.Run(name+"/"+first.Name()+" first", func(t *testing.T) {
				c := vouchAmidAgreement(t, step)
				earlier := c.takeOverFromFrozen(first, nil)
				c.freeze(first)
				c.thaw(first.Other())
				c.takeOverFromFrozen(first.Other(), earlier)
			})
		}
	}
}
