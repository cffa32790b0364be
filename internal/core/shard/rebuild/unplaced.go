package rebuild

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A zeroed record may have its document only in a command that had no idempotency key, while its entry of the log is
// lost too. Nothing then says which offset and seq the write had. But its offset is in a run that cannot be read, and
// its seq lies between those of its tenant's writes on either side of that run. That leaves a few places to try, and
// the record's checksum judges.

// mostPlaces bounds the tries for one tenant's documents, each of which has one chance in four billion of passing the
// checksum by accident.
const mostPlaces = 1 << mostCombined

// noteUnplaced keeps a command's documents that may be those of damaged records.
func (r *rebuilding) noteUnplaced(commit *pb.CommitRequest) {
	const mostHeaderBytes = 32
	for _, op := range commit.GetOps() {
		place, wanted := r.wantedRecord(commit.Tenant, op.Key)
		if !wanted || len(op.Value) == 0 {
			continue
		}
		same := func(had *pb.Op) bool { return had.Key == op.Key && bytes.Equal(had.Value, op.Value) }
		if header := int(r.damage[place].Checksum.Size) - len(op.Value); header > 0 && header <= mostHeaderBytes &&
			!slices.ContainsFunc(r.unplaced[commit.Tenant], same) {
			r.unplaced[commit.Tenant] = append(r.unplaced[commit.Tenant], op.CloneVT())
		}
	}
}

// placeInLostRuns reads the logs once for each tenant that still has such a document.
func (r *rebuilding) placeInLostRuns() {
	for _, tenant := range slices.Sorted(maps.Keys(r.unplaced)) {
		ops := slices.DeleteFunc(r.unplaced[tenant], func(op *pb.Op) bool {
			_, wanted := r.wantedRecord(tenant, op.Key)
			return !wanted
		})
		if len(ops) == 0 {
			continue
		}
		tries := mostPlaces
		for _, src := range r.banks() {
			for _, origin := range []pb.Region{pb.East, pb.West} {
				r.placeInLog(src, origin, &shardpb.Entry{Tenant: tenant, Ops: ops}, &tries)
			}
		}
	}
}

func (r *rebuilding) placeInLog(src *keyspace.Source, origin pb.Region, write *shardpb.Entry, tries *int) {
	var lost []uint64 // the offsets that could not be read since the tenant's last write
	var end, lastEpoch, lastSeq uint64
	placeBefore := func(epoch, seq uint64) {
		for back := uint64(1); back <= uint64(len(lost)) && lastSeq+back < seq; back++ {
			for _, write.Epoch = range slices.Compact([]uint64{epoch, cmp.Or(lastEpoch, epoch)}) {
				for _, offset := range slices.Backward(lost[:uint64(len(lost))+1-back]) {
					*tries -= len(write.Ops)
					if *tries >= 0 {
						write.Seq = seq - back
						r.remake(origin, offset, write)
					}
				}
			}
		}
		lost = nil
		lastEpoch = epoch
		lastSeq = seq
	}
	log := src.Log(origin)
	err := storage.ScanPastDamage(r.store.Reader, log.Key(0), log.Key(^uint64(0)), func(key, value []byte, d *engine.Damage) bool {
		last := keyspace.OffsetOf(key)
		if d != nil { // Each item takes at least two bytes.
			for offset := max(end, last-min(last, uint64(d.Checksum.Size)/2, mostPlaces)) + 1; offset <= last; offset++ {
				lost = append(lost, offset)
			}
		}
		for _, raw := range keyspace.ParseRun(last, value).Items {
			if e := keyspace.LooseEntry(raw); src.HasSeq(e) && e.Tenant == write.Tenant {
				placeBefore(e.Epoch, e.Seq)
			}
		}
		end = last
		return *tries > 0
	})
	if stored, _ := r.store.Reader.Get(src.Named(schema.Tenants, write.Tenant)); err == nil && stored != nil {
		t := keyspace.ParseRow(stored)
		placeBefore(t.Epoch, t.Seq+1)
	}
}
