package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAShardCachesOnlyItsShareOfItsTenants(t *testing.T) {
	const tenants, share = 200, 10
	east := startLone(t, pb.East, loneMemoryBytes)
	east.TenantMemory.Bytes = share * int(cache.CachedBytes("1234"))
	check := func(when string) {
		t.Helper()
		east.world.Run(0)
		if cached := east.Tenants.Load().Count; cached > share+2 || east.Report().Tenants != tenants {
			t.Errorf("%s, it counts %d tenants and caches %d", when, east.Report().Tenants, cached)
		}
	}
	for i := range tenants {
		east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: fmt.Sprint(i), Home: pb.West}}})
	}
	check("after the creations")
	east.takeOver()
	east.finishHandovers()
	check("after a takeover")
	for i := range 2 * tenants {
		response, _ := east.Read(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: fmt.Sprint(i)}}})
		if owned := response.GetTenant().GetOwner() == pb.East; owned != (i < tenants) {
			t.Fatalf("tenant %d is shown as %v", i, response)
		}
	}
	check("after reads")
	if err := east.Load(); err != nil {
		t.Fatal(err)
	}
	east.Loaded()
	check("after loading")
}
