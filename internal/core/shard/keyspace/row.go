package keyspace

import (
	"cmp"
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Uncreated is the name under which a shard keeps the owner of the tenants that do not exist yet. It
// is handed over like any tenant, so the two sides of a cut cannot both create one name.
const Uncreated = ""

// Row is a tenant at one point of its order. A tenant that does not exist has epoch zero.
type Row struct {
	Home, Owner pb.Region
	FirstHome   pb.Region
	Creation    uint64
	Epoch, Seq  uint64
	// The epoch that it was created with, and its creator's count of epoch bumps at the time.
	FirstEpoch, FirstEpochBumps uint64
	// ReplayedEpoch is its OriginalEpoch if a replay of its stranded creation made it, and otherwise zero.
	ReplayedEpoch uint64
	// ImportedEpochs is how far it has been raised since, only to pass where a stranded import began.
	ImportedEpochs uint64
	// Its last write, or its creation.
	LastOffset uint64
	LastOrigin pb.Region
	// Deleted says that the row is only a tombstone, which is handed over like any row until it is purged.
	Deleted bool
	// Indexes counts those that it has in the table of that name. Their rows take IndexBytes.
	Indexes    uint8
	IndexBytes int64
	Size       Size
	Quota      Quota
	// Largest is the size of the largest document that was ever written to it here. An undo does not lower it,
	// so the regions may differ in it, as may replicas that ran release 0.2.0. It only tells admission what a write
	// may cost (MayRead), and no command may go by it.
	Largest    uint64
	Dictionary TenantDictionary
	// Predecessor is where the logs ended when the last tenant of its name was purged, or zeros.
	Predecessor LogEnds
}

func (r *Row) Exists() bool { return r.Epoch != 0 }

// OriginalEpoch is the one that its client created it with.
func (r *Row) OriginalEpoch() uint64 { return cmp.Or(r.ReplayedEpoch, r.FirstEpoch) }

// Live reports whether clients have the tenant.
func (r *Row) Live() bool { return r.Exists() && !r.Deleted }

func (r *Row) AppendTo(b []byte) []byte {
	b = append(b, byte(r.Home), byte(r.Owner), byte(r.FirstHome), byte(r.LastOrigin))
	for _, n := range [...]uint64{r.Epoch, r.Seq, r.LastOffset, r.FirstEpoch, r.FirstEpochBumps, uint64(r.Size.Records), uint64(r.Size.Bytes), uint64(r.Quota), r.Largest} {
		b = binary.AppendUvarint(b, n)
	}
	tellsOfReplay := r.ReplayedEpoch != 0 || r.Indexes != 0
	tellsOfDeletion := r.Deleted || r.Predecessor != LogEnds{} || tellsOfReplay
	hasDictionary := r.Dictionary.count != 0 || tellsOfDeletion
	if r.Creation != 0 || r.ImportedEpochs != 0 || hasDictionary {
		b = binary.AppendUvarint(b, r.Creation)
	}
	if r.ImportedEpochs != 0 || hasDictionary {
		b = binary.AppendUvarint(b, r.ImportedEpochs)
	}
	if hasDictionary {
		b = r.Dictionary.appendTo(b)
	}
	if tellsOfDeletion {
		b = binary.AppendUvarint(binary.AppendUvarint(b, r.Predecessor.East), r.Predecessor.West)
	}
	if r.Deleted {
		b = append(b, 1)
	} else if tellsOfReplay {
		b = append(b, 0)
	}
	if tellsOfReplay {
		b = binary.AppendUvarint(b, r.ReplayedEpoch)
	}
	if r.Indexes != 0 {
		b = binary.AppendUvarint(append(b, r.Indexes), uint64(r.IndexBytes))
	}
	return b
}

// ParseRow reads what AppendTo wrote. Nothing at all is a tenant that does not exist.
func ParseRow(b []byte) *Row {
	r := &Row{}
	if len(b) > 4 {
		r.Home = pb.Region(b[0])
		r.Owner = pb.Region(b[1])
		r.FirstHome = pb.Region(b[2])
		r.LastOrigin = pb.Region(b[3])
		var records, bytes, deleted, indexes, indexBytes uint64
		rest := Uvarints(b[4:], &r.Epoch, &r.Seq, &r.LastOffset, &r.FirstEpoch, &r.FirstEpochBumps, &records, &bytes,
			(*uint64)(&r.Quota), &r.Largest, &r.Creation, &r.ImportedEpochs)
		r.Dictionary, rest = parseTenantDictionary(rest)
		Uvarints(rest, &r.Predecessor.East, &r.Predecessor.West, &deleted, &r.ReplayedEpoch, &indexes, &indexBytes)
		r.Indexes, r.IndexBytes = uint8(indexes), int64(indexBytes)
		r.Deleted = deleted != 0
		r.Size = Size{int64(records), int64(bytes)}
	}
	return r
}

// NamedRow is a tenant as the batch under way sees it.
type NamedRow struct {
	Name string
	*Row
}

func (r *Row) TakesCommits(scope *pb.TenantScope) bool {
	return r.Live() && (scope == nil || r.Identity() == MadeFor(scope, r))
}

// Identify has a write that is in force, and about to be stranded, say which tenant it was made in. Later nothing else
// could: rival histories give one name, and the same epochs, to different tenants. A row that does not have the write
// says nothing, since damage may have left an earlier tenant's.
func (r *Row) Identify(write *shardpb.Entry) {
	if r.FirstEpoch <= write.Epoch && write.Epoch <= r.Epoch && write.Seq <= r.Seq {
		write.FirstHome, write.Creation = r.FirstHome, r.Creation
	}
}

// DeletionOf returns that of the last tenant that was deleted under a name, or nil.
func (s *Source) DeletionOf(name string) *shardpb.Deletion {
	d := &shardpb.Deletion{}
	found := s.Load(s.Named(schema.Deletions, name), d)
	if !found {
		return nil
	}
	return d
}

// PurgedWrite reports whether a write that a log has in force is of a tenant that has been purged. Unlike wasDeleted it
// takes no missing row for proof, since the keys may have holes.
func (s *Source) PurgedWrite(name string, origin pb.Region, offset uint64) bool {
	if d := s.DeletionOf(name); d == nil || d.Through != nil {
		return LogEndsOf(d.GetThrough()).Include(origin, offset)
	}
	return ParseRow(s.Get(s.Named(schema.Tenants, name))).Predecessor.Include(origin, offset)
}
