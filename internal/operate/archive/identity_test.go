package archive

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestABackupIsOfOneTenantOfItsName(t *testing.T) {
	const taken = 1000
	for name, c := range map[string]struct {
		savedCreation *uint64
		epoch         uint64
		createdMs     int64
		same          bool
	}{
		"itself, whatever the clocks say":     {new(uint64(7)), 5, taken + 1, true},
		"another with the same epoch":         {new(uint64(9)), 5, taken - 1, false},
		"another, made by the same request":   {new(uint64(7)), 3, taken - 1, false},
		"itself, in an older backup":          {nil, 5, taken - 1, true},
		"a later one, beside an older backup": {nil, 5, taken + 1, false},
	} {
		b := &Backup{Taken: time.UnixMilli(taken), own: map[string]*line{"acme": {Epoch: 5, Creation: c.savedCreation}}}
		history := []*pb.EpochChange{{Epoch: c.epoch, UnixMs: c.createdMs, Cause: pb.KindCreation}}
		got, sure := b.mayBeOf(&pb.Tenant{Name: "acme", Epoch: c.epoch, Creation: 7, History: history})
		if got != c.same || !sure {
			t.Errorf("%s: taken for the backup's tenant: %v", name, got)
		}
	}
}

func TestAHistoryThatHasLostItsBeginningDoesNotDateATenant(t *testing.T) {
	b := &Backup{Taken: time.UnixMilli(1000), own: map[string]*line{"acme": {Epoch: 5}}}
	history := []*pb.EpochChange{{Epoch: 45, UnixMs: 2000, Cause: "move"}}
	moved := &pb.Tenant{Name: "acme", Epoch: 45, FirstEpoch: 5, History: history}
	if same, sure := b.mayBeOf(moved); !same || sure {
		t.Errorf("a tenant that has moved often: the same: %v, sure: %v", same, sure)
	}
	moved.FirstEpoch = 7
	if same, sure := b.mayBeOf(moved); same || !sure {
		t.Errorf("one that began above the saved epoch: the same: %v, sure: %v", same, sure)
	}
}
