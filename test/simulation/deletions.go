package simulation

import (
	"bytes"
	"fmt"
	"path"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// deletingSeeds is added to a seed of any range, to have tenants deleted and their names used again.
const deletingSeeds = 500_000_000

// repeatedDeletionSeeds also gives the deletions idempotency keys, and repeats them long afterwards.
const repeatedDeletionSeeds = 600_000_000

func deletes(seed uint64) bool {
	return seed/100_000_000%10 == deletingSeeds/100_000_000 || repeatsDeletions(seed)
}

func repeatsDeletions(seed uint64) bool {
	return seed/100_000_000%10 == repeatedDeletionSeeds/100_000_000
}

// checkPurged demands that the files of every replica come to be rid of the tenants that were deleted. It needs logs
// that are soon trimmed. Damage keeps files for an operator, and with the disks of both regions a deletion may be lost.
func (r *run) checkPurged() {
	if r.logRetention > time.Minute || r.damaging || r.mayHaveForgotten(pb.East) && r.mayHaveForgotten(pb.West) {
		return
	}
	sought := map[string]bool{}
	for _, call := range r.history.Calls {
		o := call.Response.GetOperation()
		if o.GetKind() != "delete" {
			continue
		}
		for _, scoped := range r.history.Calls {
			if scope := scoped.Request.GetScope(); history.Deleted(o, scope) && !sought[history.Tag(scope)] {
				sought[history.Tag(scope)] = true
				r.await("the purge of a deleted tenant", func() error { return r.purged(o, history.Tag(scope)) })
			}
		}
	}
}

func (r *run) purged(deletion *pb.Operation, tag string) error {
	for _, region := range regions {
		for _, p := range r.running(region) {
			if p.placedReplica(pb.ShardOf(deletion.Tenant, r.shards)) == nil {
				continue
			}
			if file := fileWith(p.disk.files, dataDir, []byte(tag)); file != "" {
				return fmt.Errorf("%s of %s has a document of the tenant of %v", file, p.label, deletion)
			}
		}
	}
	return nil
}

// fileWith returns a file that has a text, and is the one named or lies beneath it.
func fileWith(files *memfs.FS, name string, text []byte) string {
	if data, _ := files.UnsafeGetFileDataBuffer(name); bytes.Contains(data, text) {
		return name
	}
	within, _ := files.List(name) // It fails for a file.
	for _, inner := range within {
		if found := fileWith(files, path.Join(name, inner), text); found != "" {
			return found
		}
	}
	return ""
}
