package archive

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// savedAfter returns a backup's line for a tenant that has had an epoch each millisecond, from a time on. The
// tenant has lost its creation, as one does below feature level 5.
func savedAfter(t *testing.T, epochs, fromUnixMs int64) *line {
	return lineOf(t, tenantAfter(epochs, fromUnixMs))
}

func tenantAfter(epochs, fromUnixMs int64) *pb.Tenant {
	tenant := &pb.Tenant{Name: "shop", Home: pb.East, FirstHome: pb.East, Creation: 7, Epoch: uint64(epochs)}
	for i := max(0, epochs-2*landmarkAge); i < epochs; i++ {
		tenant.History = append(tenant.History, &pb.EpochChange{Epoch: uint64(i + 1), UnixMs: fromUnixMs + i})
	}
	return tenant
}

func lineOf(t *testing.T, tenant *pb.Tenant) *line {
	saved, err := parseLine(ownLine(tenant, snapshot.Point{Epoch: tenant.Epoch}, true))
	if err != nil {
		t.Fatal(err)
	}
	return saved
}

func restoredFrom(saved *line) *pb.Tenant {
	request := &pb.CreateTenantRequest{Tenant: saved.Tenant, IdempotencyKey: pb.NilIfEmpty(saved.restoreKey())}
	return &pb.Tenant{Name: saved.Tenant, Creation: shard.CreationOf(request)}
}

func demandKnownToEachOther(t *testing.T, monday, tuesday *line) {
	t.Helper()
	if !monday.isRestoredAs(restoredFrom(tuesday)) || !tuesday.isRestoredAs(restoredFrom(monday)) {
		t.Fatalf("of the backups at epochs %d and %d, one does not know the tenant that the other created",
			monday.Epoch, tuesday.Epoch)
	}
}

func TestATenantThatOneBackupCreatedIsKnownToAnother(t *testing.T) {
	for epochs := int64(1); epochs < 50; epochs++ {
		for more := range int64(landmarkAge) {
			monday := savedAfter(t, epochs, 1000)
			demandKnownToEachOther(t, monday, savedAfter(t, epochs+more, 1000))
			if monday.isRestoredAs(restoredFrom(savedAfter(t, epochs+more, 1001))) {
				t.Fatalf("a backup at epoch %d takes a namesake with the same creation for its own", epochs)
			}
		}
	}
}

func TestBackupsWithNoCreationThatAreManyEpochsApartKnowEachOthersTenant(t *testing.T) {
	knownissue.Expect(t, 1180, "does not know the tenant")
	demandKnownToEachOther(t, savedAfter(t, 20, 1000), savedAfter(t, 20+landmarkAge, 1000))
}

func TestBackupsThatAreManyEpochsApartKnowEachOthersTenant(t *testing.T) {
	withCreation := func(epochs, fromUnixMs int64) *pb.Tenant {
		tenant := tenantAfter(epochs, fromUnixMs)
		tenant.Created = &pb.EpochChange{Epoch: 1, UnixMs: fromUnixMs}
		return tenant
	}
	monday := lineOf(t, withCreation(20, 1000))
	for _, epochs := range []int64{1, 20 + landmarkAge, 1000} {
		later, namesake := withCreation(epochs, 1000), withCreation(epochs, 1001)
		demandKnownToEachOther(t, monday, lineOf(t, later))
		if !monday.sharesLandmark(later) {
			t.Errorf("at epoch %d the backup does not know its own tenant", epochs)
		}
		if monday.sharesLandmark(namesake) || monday.isRestoredAs(restoredFrom(lineOf(t, namesake))) {
			t.Errorf("at epoch %d the backup takes a namesake for its own", epochs)
		}
	}
}
