package history

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// deletes is told that the tenant with that first epoch is gone.
func (s *story) deletes(firstEpoch uint64) {
	done := &pb.Operation{Kind: "delete", State: "done", Tenant: "gone", Creation: 7, FirstEpoch: firstEpoch}
	s.call(pb.West, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "gone"}}},
		&pb.Response{Body: &pb.Response_Operation{Operation: done}})
}

// creates is told that its request has made a tenant of the same identity.
func (s *story) creates(firstEpoch, epoch uint64) {
	tenant := &pb.Tenant{Name: "gone", Creation: 7, FirstEpoch: firstEpoch, Epoch: epoch}
	made := &pb.CreateTenantResponse{Tenant: tenant, Created: true}
	s.call(pb.West, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "gone"}}},
		&pb.Response{Body: &pb.Response_CreateTenant{CreateTenant: made}})
}

// westShows lists a document of the tenant with that first epoch.
func (s *story) westShows(firstEpoch uint64) {
	document := `"` + Tag(&pb.TenantScope{Creation: 7, FirstEpoch: firstEpoch}) + `"`
	s.list(pb.West, 1, record("a", document, "etag")).Request.GetList().Tenant = "gone"
}

func TestADeletionSparesOnlyALaterTenantOfItsIdentity(t *testing.T) {
	for name, test := range map[string]struct {
		repeatBegan, shown uint64
		allowed            bool
	}{
		"a tenant that began later":                            {6, 6, true},
		"the deleted tenant, though another began later":       {6, 3, false},
		"the deleted tenant, whose creation was only repeated": {3, 3, false},
		"an earlier attempt at its creation":                   {3, 1, false},
	} {
		report := judge(t, func(s *story) {
			s.creates(test.repeatBegan, 6)
			s.deletes(3)
			s.westShows(test.shown)
		})
		if (report.Broken[ruleDeleted] == 0) != test.allowed {
			t.Errorf("%s is shown, and the report is: %v", name, report.Err())
		}
	}
}

func TestADeletionThatIsDoneSparesNoTenantThatIsMadeAfterIt(t *testing.T) {
	report := judge(t, func(s *story) {
		s.deletes(3)
		s.creates(6, 6)
		s.westShows(6)
	})
	if report.Broken[ruleDeleted] == 0 {
		t.Errorf("the identity is back, and the report is: %v", report.Err())
	}
}

func TestADeletionWithNoFirstEpochSparesNothing(t *testing.T) {
	report := judge(t, func(s *story) {
		s.creates(3, 3)
		s.deletes(0)
		s.westShows(3)
	})
	if report.Broken[ruleDeleted] == 0 {
		t.Errorf("the tenant is shown, and the report is: %v", report.Err())
	}
}

func TestLostDisksLetNoHealthyRegionShowADeletedTenant(t *testing.T) {
	for name, test := range map[string]struct {
		lost             string
		givenUp, allowed bool
	}{
		"it lost its own disks":                 {"west", false, true},
		"the other region lost its disks":       {"east", false, false},
		"it was given up for the other's disks": {"east", true, true},
	} {
		report := judge(t, func(s *story) {
			s.deletes(3)
			s.fault(LostDisks, test.lost)
			if test.givenUp {
				s.fault(GivenUp, "west")
			}
			s.westShows(3)
		})
		if (report.Broken[ruleDeleted] == 0) != test.allowed {
			t.Errorf("West shows the tenant after %s, and the report is: %v", name, report.Err())
		}
	}
}
