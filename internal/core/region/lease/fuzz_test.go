package lease_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// FuzzMessage sends any bytes to a directory's leader, from every site. Peers are trusted to tell
// the truth, so all that is asked is that no node stops.
func FuzzMessage(f *testing.F) {
	for _, e := range []*leasepb.Envelope{
		{Body: &leasepb.Envelope_Ask{Ask: &leasepb.Ask{LeaseRecord: &leasepb.LeaseRecord{FailoverTerm: &leasepb.FailoverTerm{Term: 9, Survivor: 7}}}}},
		{Body: &leasepb.Envelope_WitnessAnswer{WitnessAnswer: &leasepb.WitnessAnswer{Voted: true}}},
		{Body: &leasepb.Envelope_ShareAsk{ShareAsk: &leasepb.ShareAsk{}}},
	} {
		seed, err := e.MarshalVT()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		c := startCluster(t, 1, withWitness)
		c.falseWord = true
		leader := c.leader(pb.East).peer()
		for _, site := range []machine.Site{machine.East, machine.West, machine.Witness} {
			stranger := c.world.Start("stranger", machine.Peer{Site: site, Address: "stranger"}, 0)
			stranger.Send(leader, machine.TopicGrant, body)
			if site == leader.Site {
				stranger.Send(leader, machine.TopicLease, body)
			}
		}
		c.wait(time.Second)
	})
}
