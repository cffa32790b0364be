package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// agreementStep is one of the messages in which the regions agree an epoch bump that West has proposed.
type agreementStep struct {
	from    pb.Region
	reaches func(*leasepb.Reservation) uint64
}

var agreementSteps = map[string]agreementStep{
	"West proposes": {West, (*leasepb.Reservation).GetProposed},
	"East shares":   {East, (*leasepb.Reservation).GetShared},
	"West agrees":   {West, (*leasepb.Reservation).GetAgreed},
	"East agrees":   {East, (*leasepb.Reservation).GetAgreed},
}

// vouchAmidAgreement restarts West while East has no lease, cuts the link just before that step arrives,
// and vouches for West. The word is true: West was not taken over, and has its own disks.
func vouchAmidAgreement(t *testing.T, step agreementStep) *Cluster {
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Witness.Kill()
	c.Kill(West)
	c.Run(6 * time.Second)
	var sent bool
	c.DropFrom(step.from, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		isStep := topic == machine.TopicGrant && e.UnmarshalVT(body) == nil &&
			step.reaches(e.GetAsk().GetLeaseRecord().GetReservation())+step.reaches(e.GetRegionAnswer().GetReservation()) > 0
		sent = sent || isStep
		return isStep
	})
	c.StartRegion(West)
	Equal(c, "that the agreement gets that far", c.RunUntil(20*time.Second, func() bool { return sent }), true)
	c.Cut()
	c.Must(West, Vouch("region"))
	return c
}

func TestNoEpochFallsThoughAVouchCutsAnAgreementShort(t *testing.T) {
	t.Parallel()
	for name, step := range agreementSteps {
		t.Run(name, func(t *testing.T) {
			c := vouchAmidAgreement(t, step)
			c.Stall(West)
			forgotten := c.TakeOverFromFrozen(West, nil)
			c.RestartWith(West, nil)
			c.Heal()
			c.Thaw(East)
			// West's re-seed waits for the witness, which East cannot tell from one that still serves West's earlier machines.
			for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(200 * time.Millisecond) {
				for _, tenant := range []string{"acme", "bolt"} {
					if commit := c.Do(East, Put(tenant, "a", "1", "")).GetCommit(); commit != nil && commit.Epoch <= forgotten[tenant] {
						t.Fatalf("%s was written under epoch %d, and then under %d", tenant, forgotten[tenant], commit.Epoch)
					}
				}
			}
			c.Witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.Config.Witness}, 0)
			witness.New(c.Witness)
			c.DemandHigherEpochs(East, forgotten)
		})
	}
}

func TestTheLaterRivalHasHigherEpochsThoughAVouchCutsAnAgreementShort(t *testing.T) {
	t.Parallel()
	for name, step := range agreementSteps {
		for _, first := range []pb.Region{East, West} {
			t.Run(name+"/"+first.Name()+" first", func(t *testing.T) {
				c := vouchAmidAgreement(t, step)
				earlier := c.TakeOverFromFrozen(first, nil)
				c.Freeze(first)
				c.Thaw(first.Other())
				c.TakeOverFromFrozen(first.Other(), earlier)
			})
		}
	}
}
