package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// West owns acme since a takeover, and a move makes West its home. East takes over before it has heard of that.
func TestAStrandedChangeOfHomeIsMadeAgain(t *testing.T) {
	east, west := peerShards(t)
	west.takeOver()
	west.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: &shardpb.Move{Order: 1, To: pb.West, Tenants: []string{"acme"}}}})
	east.takeOverIn(3)
	west.rejoin(east)
	east.deliver(west, east.ShardState().Outbox.End)
	for _, l := range []*lone{east, west} {
		tenant, _ := l.Read(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme"}}})
		takeovers, _ := l.Read(&pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}})
		got := fmt.Sprint(tenant.GetTenant().GetHome().Name(), " ", tenant.GetTenant().GetOwner().Name(), " ", takeovers.GetListTakeovers().GetItems()[0].UndoneSettingsOf)
		if want := "west east [acme]"; got != want {
			t.Errorf("in %s the home, the owner and the names are %q, want %q", l.Region.Name(), got, want)
		}
	}
}

func (l *lone) setQuota(key string, maxBytes uint64) *pb.Response {
	return l.do(&shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: &shardpb.SetQuota{Request: &pb.SetQuotaRequest{
		Tenant: "acme", MaxBytes: &maxBytes, IdempotencyKey: pb.NilIfEmpty(key),
	}}}})
}

// West keeps the key of a stranded change that it has replaced, and the entry that does so is stranded in its turn.
func TestAReplacedQuotaKeepsItsKeyThroughASecondTakeover(t *testing.T) {
	for _, acknowledged := range []bool{false, true} { // Until East knows that West has the change, it keeps the key by itself too.
		east, west := peerShards(t)
		east.setQuota("first", 100)
		west.takeOver()
		west.setQuota("since", 7)
		east.rejoin(west)
		if acknowledged {
			east.age(east.ShardState().Outbox.End)
		}
		east.takeOverIn(3)
		west.rejoin(east)
		if got := east.setQuota("first", 100); got.GetTenant().GetMaxBytes() != 7 {
			t.Errorf("a repeat was answered %v (acknowledged: %t)", got, acknowledged)
		}
	}
}

func TestAHomeIsNotDecidedUntilTheOtherRegionHasTheEpochBump(t *testing.T) {
	east, west := peerShards(t)
	east.do(&shardpb.Command{Body: &shardpb.Command_EpochBumps{EpochBumps: 1}})
	decide := func() *pb.Error {
		return east.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: &shardpb.Move{Order: 1, To: pb.East, Tenants: []string{"acme"}, DecidesHomes: true}}}).GetError()
	}
	if e := decide(); e.GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("before that, the move was answered %v", e)
	}
	east.deliver(west, east.ShardState().Outbox.End)
	east.age(east.ShardState().Outbox.End)
	if e := decide(); e != nil {
		t.Errorf("after that, the move was answered %v", e)
	}
}
