package hostile

import (
	"testing"

	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func deletionOf(tenant string) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: tenant}}}
}

// withstandDeletions has an operator create, fill and delete one tenant after another. Meanwhile tokens that may delete
// nothing ask for that, also by the requests that only nodes send, and list what was deleted.
func (s *siege) withstandDeletions(t *testing.T) {
	target, err := s.operator.Tenant(t.Context(), hog)
	if err != nil {
		t.Fatal(err)
	}
	step := &pb.DeletionStep{Tenant: hog, FirstHome: target.FirstHome, Creation: target.Creation}
	forbidden := batch(256,
		deletionOf(hog),
		&pb.Request{Body: &pb.Request_DeletionStep{DeletionStep: step}},
		&pb.Request{Body: &pb.Request_DeletionQuery{DeletionQuery: &pb.DeletionQuery{Step: step, Files: true}}},
		&pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Deleted: true}}},
	)
	creation := &pb.CreateTenantRequest{Tenant: "leaver", Home: pb.East}
	create := &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: creation}}
	life := []*pb.Request{create, largeCommit("leaver"), deletionOf("leaver")}
	s.withstand(t, func(a *assault) {
		a.flood(1, a.tokens[hog], pause, forbidden)
		a.flood(1, a.tokens["shop"], pause, forbidden)
		a.attackers.Go(func() {
			for i := 0; clock.Sleep(a.ctx, pause); i++ {
				_, _ = s.operator.Do(a.ctx, life[i%len(life)]) // The last is cut short.
			}
		})
	})
	if _, err := s.operator.Tenant(t.Context(), hog); err != nil {
		t.Errorf("the tenant that no admin has deleted: %v", err)
	}
}
