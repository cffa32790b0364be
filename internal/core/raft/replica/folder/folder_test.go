package folder

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func TestACrashInAMigrationLeavesTheOldFormatOrTheNew(t *testing.T) {
	const old = `{"format":16,"release":"0.1.0","cluster":"test","region":"east","node":"a","shards":4}` + "\n"
	self := Identity{
		Format: release.Oldest.DiskFormat(), Release: release.Name, Cluster: "test", Region: "east", Node: "a", Shards: 4,
	}
	for steps, opened := 0, false; !opened; steps++ {
		disk := memfs.NewCrashable()
		err := errors.Join(durable.MakeFolder(disk, "/data"), durable.WriteFile(disk, "/data/IDENTITY", []byte(old)))
		if err != nil {
			t.Fatal(err)
		}
		left := steps
		_, err = Open(disk.Faulty(func(errorfs.Op) error {
			left--
			if left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}), "/data", self, 0)
		opened = err == nil
		for seed := range uint64(20) {
			after := disk.CrashClone(memfs.Crash{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))})
			text, _ := durable.ReadFile(after, "/data/IDENTITY")
			var found Identity
			migrated := json.Unmarshal(text, &found) == nil && reflect.DeepEqual(found, self)
			if !migrated && (opened || string(text) != old) {
				t.Fatalf("a crash after %d steps left %q; the folder had been opened: %v", steps, text, opened)
			}
			if f, err := Open(after, "/data", self, 0); err != nil || f.Owner.Format != self.Format {
				t.Fatalf("after a crash at step %d the folder opens as %+v: %v", steps, f, err)
			}
		}
	}
}
