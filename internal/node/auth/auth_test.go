package auth

import (
	"encoding/base64"
	"slices"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The roles are tried route by route in test/contract. These are the cases that need a rare state.

func TestTenantResolvesOnlyItsOwnStrandedWrites(t *testing.T) {
	shop := &pb.Credential{Role: Tenant, Tenant: "acme"}
	for item, allowed := range map[string]bool{"acme\x00position": true, "acme2\x00position": false, "acme": false, "\x00acme": false} {
		resolve := &pb.ResolveRequest{Id: base64.RawURLEncoding.EncodeToString([]byte(item))}
		if refusal := Authorize(shop, &pb.Request{Body: &pb.Request_Resolve{Resolve: resolve}}); (refusal == nil) != allowed {
			t.Errorf("%q gave %v", item, refusal)
		}
	}
}

// oneShop knows the token "shop's".
type oneShop struct{ trusted bool }

func (d oneShop) Credential(hash Hash) (*pb.Credential, bool) {
	if hash != HashOf("shop's") {
		return nil, d.trusted
	}
	return &pb.Credential{Name: "shop"}, d.trusted
}

func TestANodeWithAStaleListJudgesOnlyTheBootstrapToken(t *testing.T) {
	const accepted = pb.Code_CODE_UNSPECIFIED
	for trusted, codes := range map[bool]map[string]pb.Code{
		true:  {"first": accepted, "shop's": accepted, "other": pb.Code_CODE_UNAUTHENTICATED},
		false: {"first": accepted, "shop's": pb.Code_CODE_UNAVAILABLE, "other": pb.Code_CODE_UNAVAILABLE},
	} {
		for token, want := range codes {
			if _, refusal := NewKeyring(oneShop{trusted}, "first").Identify(HashOf(token)); refusal.GetCode() != want {
				t.Errorf("trusted %t: %q gave %v", trusted, token, refusal)
			}
		}
	}
}

func TestAReaderMayAskForADryRunButOrderNoFailover(t *testing.T) {
	for _, dryRun := range []bool{true, false} {
		request := &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{DryRun: dryRun}}}
		for role, allowed := range map[string]bool{Reader: dryRun, Application: false, Tenant: false} {
			if refusal := Authorize(&pb.Credential{Role: role}, request); (refusal == nil) != allowed {
				t.Errorf("%s, with dry_run %v: got %v", role, dryRun, refusal)
			}
		}
	}
}

func TestTheFieldsOfTheOperatorsToolsNeedTheirRoles(t *testing.T) {
	ops := []*pb.Op{{Key: "order", Value: []byte("{}")}, {Next: &pb.Next{RestoresAbove: 1 << 52}}}
	for request, allowed := range map[*pb.Request][]string{
		{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: ops[:1]}}}:                     {Admin, Application, Tenant},
		{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: ops}}}:                         {Admin},
		{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "acme", Restores: true}}}: {Admin},
		{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Tenant: new("acme"), ForArchive: true}}}:         {Admin, Application, Reader},
	} {
		for _, role := range []string{Admin, Application, Reader, Tenant} {
			refusal := Authorize(&pb.Credential{Role: role, Tenant: "acme"}, request)
			if (refusal == nil) != slices.Contains(allowed, role) {
				t.Errorf("%v from the role %s: got %v", request, role, refusal)
			}
		}
	}
}
