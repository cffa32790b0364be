package history

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (s *story) showsLevel(level uint32) {
	status := &pb.StatusResponse{Versions: &pb.Versions{FeatureLevel: level}, Link: &pb.Link{Up: true}}
	request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	s.call(pb.West, request, &pb.Response{Body: &pb.Response_Status{Status: status}})
}

// setsQuota has a change acknowledged.
func (s *story) setsQuota(key string, maxBytes uint64) {
	quota := &pb.SetQuotaRequest{Tenant: "shop", MaxBytes: &maxBytes, IdempotencyKey: &key}
	answer := &pb.Response{Body: &pb.Response_Tenant{Tenant: &pb.Tenant{Name: "shop"}}}
	s.call(pb.West, &pb.Request{Body: &pb.Request_SetQuota{SetQuota: quota}}, answer)
}

func (s *story) endsWithQuota(maxBytes uint64) {
	s.inBoth(func(e *ending) { e.tenant.MaxBytes, e.tenant.OwnQuota = &maxBytes, true })
}

func TestAcknowledgedCreationsAndQuotasMustStand(t *testing.T) {
	changedTwice := func(s *story) {
		s.setsQuota("first", 100)
		s.setsQuota("second", 200)
		s.setsQuota("first", 100)
	}
	for name, c := range map[string]struct {
		tell   func(*story)
		broken Rule
	}{
		"the last quota stands":       {func(s *story) { changedTwice(s); s.endsWithQuota(200) }, ""},
		"a repeat undoes a later one": {func(s *story) { changedTwice(s); s.endsWithQuota(100) }, ruleSafe},
		"the quota is gone":           {changedTwice, ruleSafe},
		"it went before the upgrade":  {func(s *story) { changedTwice(s); s.showsLevel(SafeLevel - 1) }, ""},
		"a key serves two values": {func(s *story) {
			s.setsQuota("key", 100)
			s.setsQuota("key", 200)
			s.endsWithQuota(200)
		}, ruleOnce},
		"another tenant has the name": {func(s *story) {
			s.Calls[0].Response.GetCreateTenant().Tenant = &pb.Tenant{Name: "shop", Creation: 7}
		}, ruleSafe},
		"a write went to an undone tenant": {func(s *story) {
			s.inBoth(func(e *ending) { e.tenant.FirstEpoch = 2 })
		}, ruleSafe},
	} {
		t.Run(name, func(t *testing.T) {
			report := judge(t, func(s *story) {
				c.tell(s)
				s.showsLevel(SafeLevel)
			})
			if c.broken == "" && report.Err() != nil || c.broken != "" && report.Broken[c.broken] == 0 {
				t.Errorf("want %q broken, and got %v", c.broken, report.Err())
			}
		})
	}
}
