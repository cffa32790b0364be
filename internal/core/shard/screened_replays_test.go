package shard

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestAScreenedReplayWaitsOnlyForDecisionsThatBearOnItsTenant(t *testing.T) {
	discardOf := func(tenant string) *shardpb.Command {
		id := ledger.IDSpelling.EncodeToString(ledger.Prefix(tenant, 1, 99))
		return resolveCommand(&pb.ResolveRequest{Id: id, Discard: true})
	}
	step := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1, From: []byte("z")}, Items: 1}
	for name, test := range map[string]struct {
		between *shardpb.Command
		want    pb.Code
	}{
		"another tenant's": {discardOf("zenith"), 0},
		"its own tenant's": {discardOf("acme"), pb.Code_CODE_UNAVAILABLE},
		"every tenant's":   {&shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: step}}, pb.Code_CODE_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShardsAt(t, release.Previous)
			east.makeUnder("", putOp("stock", `{"n":1}`))
			east.deliverAll(west)
			east.makeUnder("", addOp("stock", "/n", -1))
			strandIn(2, east, west)
			replay := &pb.ResolveRequest{Id: west.ledger()[0].Id}
			request := &pb.Request{Body: &pb.Request_Resolve{Resolve: replay}}
			found := west.Screen(request)
			found.DecisionsEnded = west.DecisionsEnded(request)
			west.do(test.between)
			var answer *pb.Response
			west.ProposeScreened(resolveCommand(replay), found, func(r Result) { answer = r.Response })
			west.world.RunUntil(time.Second, func() bool { return answer != nil })
			if answer.GetError().GetCode() != test.want {
				t.Errorf("the replay was answered %v", answer)
			}
		})
	}
}

// A leader of release 0.4.0 proposes a replay unscreened, and every replica must apply it as that release does.
func TestALeaderOfThePreviousReleaseRestocksOnce(t *testing.T) {
	knownissue.Expect(t, 2308, `want \{"n":1\}`)
	east, west := peerShardsAt(t, release.Previous)
	east.makeUnder("", putOp("order", openOrder), putOp("stock", `{"n":0}`))
	east.deliverAll(west)
	for branch, regions := range [][2]*lone{{east, west}, {west, east}} {
		cancel := under(`{"/status":"packed"}`, mergeOp("order", `{"status":"cancelled"}`))
		regions[0].makeUnder("", mergeOp("order", `{"status":"packed"}`))
		regions[0].makeUnder("", cancel, addOp("stock", "/n", 1))
		strandIn(uint64(2+branch), regions[0], regions[1])
	}
	east.replayAll()
	east.wantDocument("stock", `{"n":1}`)
}
