package archive

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestATenantThatOneBackupCreatedIsKnownToAnother(t *testing.T) {
	knownissue.Expect(t, 1180, "does not know the tenant")
	savedAfter := func(epochs uint64) *line {
		tenant := &pb.Tenant{}
		for epoch := range epochs {
			tenant.History = append(tenant.History, &pb.EpochChange{Epoch: epoch + 1})
		}
		return &line{Creation: new(uint64(7)), FirstHome: "east", Landmark: landmarkOf(tenant)}
	}
	monday, tuesday := savedAfter(20), savedAfter(21)
	creation := shard.CreationOf(&pb.CreateTenantRequest{Tenant: "shop", IdempotencyKey: tuesday.restoreKey()})
	if !monday.isRestoredAs(&pb.Tenant{Name: "shop", Creation: creation}) {
		t.Error("Monday's backup does not know the tenant that Tuesday's created")
	}
}
