package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Copies of East run for a moment at the originals' addresses, and West hears only their hellos. Bug 482.
func TestALossThatOnlyACopyHasListedReachesTheOriginals(t *testing.T) {
	c := NewCluster(t, WithOneLog, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	c.Heal()
	var hello *mirrorpb.Envelope
	var sendAgain func()
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if from.Site == machine.East && Greeting(topic, body) {
			hello = &mirrorpb.Envelope{}
			_ = hello.UnmarshalVT(body) // Greeting has read it.
			n := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool { return n.Name == from.Name })]
			sendAgain = func() { n.Machine.Send(to, topic, codec.Encode(hello)) }
		}
	}
	c.Converge()
	c.Run(5 * time.Second)
	c.Sent = nil

	loss := &pb.Loss{Id: "0-1", Region: East, Cause: "restart", Window: &pb.LossWindow{Log: "east.0"}}
	hello.Hellos[0].ShardState.Waiting = true
	hello.Hellos[0].Losses = []*shardpb.LossRecord{{Loss: loss, Serial: 1}}
	sendAgain()
	c.Run(30 * time.Second)
	Equal(c, "the losses that West lists", len(c.Losses(West)), 1)
	Equal(c, "the losses that East lists", len(c.Losses(East)), 1)
}
