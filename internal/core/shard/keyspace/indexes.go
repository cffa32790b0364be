package keyspace

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// AppendIndexRow appends the key of a row, which begins with the ID of its index.
func (k Keys) AppendIndexRow(b []byte, tenant string, row []byte) []byte {
	return append(append(append(k.AppendStart(b, schema.IndexRows), tenant...), 0), row...)
}

// RowsOfIndex returns the keys of all an index's rows.
func (k Keys) RowsOfIndex(tenant string, x *shardpb.Index) (start, end []byte) {
	start = slices.Clip(k.AppendIndexRow(nil, tenant, []byte{byte(x.Id)}))
	return start, Past(start)
}

// IndexesOf returns a tenant's, in the order of their IDs. That includes those that are being dropped.
func (s *Source) IndexesOf(tenant string) []*shardpb.Index {
	var stored shardpb.Indexes
	s.Check(stored.UnmarshalVT(s.Get(s.Named(schema.Indexes, tenant))))
	return stored.All
}

// IndexNamed returns nil if there is none.
func IndexNamed(all []*shardpb.Index, name string) *shardpb.Index {
	if i := slices.IndexFunc(all, func(x *shardpb.Index) bool { return x.Name == name }); i >= 0 {
		return all[i]
	}
	return nil
}

// Expires reports whether an index deletes its records. One that is being built may yet fail, and must then have had no
// effect.
func Expires(x *shardpb.Index) bool {
	return x.GetDefinition().GetExpire() && x.BuildFrom == nil && x.Failure == ""
}

// DescribeIndexes returns a tenant's as clients see them, in the order of their names.
func (s *Source) DescribeIndexes(tenant string, t *Row) (described []*pb.Index) {
	if t.Indexes == 0 {
		return nil
	}
	for _, x := range s.IndexesOf(tenant) {
		if x.Name != "" {
			described = append(described, DescribeIndex(x))
		}
	}
	slices.SortFunc(described, func(a, b *pb.Index) int { return strings.Compare(a.Name, b.Name) })
	return described
}

// DescribeIndex shows one to a client.
func DescribeIndex(x *shardpb.Index) *pb.Index {
	d := x.Definition
	described := &pb.Index{
		Name: x.Name, Prefix: d.Prefix, Fields: d.Fields, Unique: d.Unique, Expire: d.Expire,
		State: pb.IndexReady, Detail: x.Failure, Keys: x.FailedKeys,
	}
	if x.Failure != "" {
		described.State = pb.IndexFailed
	} else if x.BuildFrom != nil {
		described.State = pb.IndexBuilding
	}
	return described
}

// IndexRowBytes is what some rows count for in their tenant's quota.
func IndexRowBytes(rows []*shardpb.IndexRow) (bytes int64) {
	for _, row := range rows {
		bytes += int64(len(row.Key) + len(row.Value))
	}
	return bytes
}
