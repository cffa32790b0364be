package archive

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestARestorePutsOrDeletesTheRecordsThatCannotBeRead(t *testing.T) {
	store := map[string]string{"a": "damaged", "b": "damaged", "later": "damaged"}
	read := func() error {
		for _, key := range slices.Sorted(maps.Keys(store)) {
			if store[key] == "damaged" {
				return &pb.Error{Code: pb.Code_CODE_UNAVAILABLE, DamagedKey: key}
			}
		}
		return nil
	}
	wanted := map[string][]byte{"a": []byte("1"), "b": []byte("2")}
	if pastDamage(wanted, read, func(_, _ map[string][]byte) error { return nil }) == nil {
		t.Error("damage that no write mends was not reported")
	}
	err := pastDamage(wanted, read, func(from, to map[string][]byte) error {
		for _, op := range differences(from, to)[0].ops {
			store[op.Key] = string(op.Value)
		}
		return nil
	})
	if got := fmt.Sprint(store); err != nil || got != "map[a:1 b:2 later:]" {
		t.Errorf("the store has %s: %v", got, err)
	}
}

func TestARestoreGetsPastDamageInATenantThatIsAtItsQuota(t *testing.T) {
	for room, want := range []string{"", "1"} {
		damaged := "damaged"
		read := func() error {
			if damaged == "damaged" {
				return &pb.Error{Code: pb.Code_CODE_UNAVAILABLE, DamagedKey: "a"}
			}
			return nil
		}
		err := pastDamage(map[string][]byte{"a": []byte("1"), "b": []byte("2")}, read, func(_, to map[string][]byte) error {
			if len(to) > room {
				return &pb.Error{Code: pb.Code_CODE_QUOTA_EXCEEDED}
			}
			damaged = string(to["a"])
			return nil
		})
		if err != nil || damaged != want {
			t.Errorf("with room for %d records, the damaged one is %q: %v", room, damaged, err)
		}
	}
}
