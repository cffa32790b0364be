package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// decide sets a tenant's quota, and returns the entry's offset.
func (l *lone) decide(tenant string, maxBytes uint64) (offset uint64) {
	request := &pb.SetQuotaRequest{Tenant: tenant, MaxBytes: &maxBytes}
	if e := l.do(&shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: &shardpb.SetQuota{Request: request}}}).GetError(); e != nil {
		l.t.Fatal(e)
	}
	return l.ShardState().Outbox.End
}

func (l *lone) wantSettings(tenant string, maxBytes uint64, home pb.Region) {
	l.t.Helper()
	response, _ := l.Read(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: tenant}}})
	if got := response.GetTenant(); got.GetMaxBytes() != maxBytes || got.GetHome() != home {
		l.t.Errorf("%s has %v, want a quota of %d and its home in %s", l.Region.Name(), response, maxBytes, home.Name())
	}
}

// undoFor is a rejoin that has sent nothing yet.
func (l *lone) undoFor(survivor *lone) {
	l.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: survivor.ShardState().CloneVT(), Echo: l.ShardState().Incarnation}}})
	for l.ShardState().Phase == ownership.Phase_PHASE_UNDOING {
		l.do(UndoStep(0))
	}
	survivor.deliver(l, survivor.ShardState().Outbox.End)
}

// West dies while East sends it two stranded quotas. It may have set one of its own, which East may have heard of.
func TestAStrandedQuotaIsMadeAgainThoughItsRejoinIsCutShort(t *testing.T) {
	for _, wests := range []string{"none", "heard", "unheard"} {
		for sent := range uint64(3) {
			t.Run(fmt.Sprint(wests, " ", sent), func(t *testing.T) {
				east, west := peerShards(t)
				first := east.decide("acme", 100)
				east.decide("acme", 200)
				west.takeOver()
				atOnce, atLast := uint64(200), uint64(200)
				if wests == "heard" {
					west.decide("acme", 7)
					atOnce, atLast = 7, 7
				}
				east.undoFor(west)
				if east.deliver(west, first-1+sent); wests == "unheard" {
					west.decide("acme", 7)
					atLast = 7
				}
				east.takeOverIn(3)
				east.wantSettings("acme", atOnce, pb.East)
				west.rejoin(east)
				east.deliver(west, east.ShardState().Outbox.End)
				east.wantSettings("acme", atLast, pb.East)
				west.wantSettings("acme", atLast, pb.East)
			})
		}
	}
}

func TestAStrandedHomeIsMadeAgainThoughItsRejoinIsCutShort(t *testing.T) {
	east, west := peerShards(t)
	west.takeOver()
	east.rejoin(west)
	west.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: &shardpb.Move{Order: 1, To: pb.West, Tenants: []string{"acme"}}}})
	east.takeOverIn(3)
	west.undoFor(east)
	west.takeOverIn(4)
	east.rejoin(west)
	east.wantSettings("acme", 0, pb.West)
	west.wantSettings("acme", 0, pb.West)
}

func TestTheQuotaOfAStrandedTenantReturnsWithItThoughItsRejoinIsCutShort(t *testing.T) {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{Creation: 1})
	east.decide("newco", 100)
	west.takeOver()
	east.undoFor(west)
	east.takeOverIn(3)
	east.createNewco(&shardpb.Create{Creation: 1})
	east.wantSettings("newco", 100, pb.East)
}

func TestANamesakesStrandedCreationDoesNotCostATenantItsStrandedQuota(t *testing.T) {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{Creation: 1})
	east.decide("newco", 100)
	west.takeOver()
	west.createNewco(&shardpb.Create{Creation: 3})
	east.rejoin(west)
	west.wantSettings("newco", 0, pb.West)
	west.deliver(east, west.ShardState().Outbox.End)
	west.decide("newco", 200)
	east.takeOverIn(3)
	west.rejoin(east)
	east.wantSettings("newco", 200, pb.West)
}

func (l *lone) moveHere(order uint64) {
	if e := l.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: &shardpb.Move{Order: order, To: l.Region, Tenants: []string{"acme"}, DecidesHomes: true}}}).GetError(); e != nil {
		l.t.Fatal(e)
	}
}

// East never hears of West's change of the home, so its own, later move finds nothing to change. West's second takeover brings the change back.
func TestAStrandedMoveThatFoundItsHomeRightIsMadeAgain(t *testing.T) {
	for name, story := range map[string]struct {
		end  func(east, west *lone)
		want pb.Region
	}{
		"East rejoins":             {func(east, west *lone) { east.rejoin(west) }, pb.East},
		"West decides again first": {func(east, west *lone) { west.moveHere(3); east.rejoin(west) }, pb.West},
		"the rejoin is cut short":  {func(east, west *lone) { east.undoFor(west); east.takeOverIn(5); west.rejoin(east) }, pb.East},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			west.takeOver()
			east.rejoin(west)
			west.moveHere(1)
			east.takeOverIn(3)
			east.moveHere(2)
			west.takeOverIn(4)
			story.end(east, west)
			west.deliver(east, west.ShardState().Outbox.End)
			east.deliver(west, east.ShardState().Outbox.End)
			east.wantSettings("acme", 0, story.want)
			west.wantSettings("acme", 0, story.want)
		})
	}
}

func TestAStrandedMoveThatHandedItsTenantOverIsNotMadeAgain(t *testing.T) {
	east, west := peerShards(t)
	east.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: &shardpb.Move{Order: 1, To: pb.West, Tenants: []string{"acme"}, DecidesHomes: true}}})
	west.takeOver()
	east.rejoin(west)
	west.wantSettings("acme", 0, pb.East)
}
