package archive

import (
	"errors"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestABackupIsOfOneTenantOfItsName(t *testing.T) {
	for name, c := range map[string]struct {
		savedCreation *uint64
		epoch         uint64
		createdMs     int64
		same          bool
	}{
		"itself":                                 {new(uint64(7)), 5, 1000, true},
		"another with the same epoch":            {new(uint64(9)), 5, 1000, false},
		"another, made by the same request":      {new(uint64(7)), 3, 1000, false},
		"the same request's, in another cluster": {new(uint64(7)), 5, 999, false},
		"an earlier one, beside an older backup": {nil, 5, 999, false},
		"a later one, beside an older backup":    {nil, 5, 1001, false},
	} {
		saved := &line{Epoch: 5, Creation: c.savedCreation}
		if saved.Creation != nil {
			saved.FirstHome, saved.Landmark = "east", "5@1000"
		}
		history := []*pb.EpochChange{{Epoch: c.epoch, UnixMs: c.createdMs, Cause: pb.KindCreation}}
		present := &pb.Tenant{Name: "acme", Epoch: c.epoch, Creation: 7, FirstHome: pb.East, History: history}
		err := Cluster{}.prove(t.Context(), saved, present)
		if c.same && err != nil || !c.same && !errors.Is(err, ErrAnother) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
