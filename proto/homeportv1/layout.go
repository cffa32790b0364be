package homeportv1

import (
	"hash/crc32"
	"iter"
	"slices"
	"unsafe"
)

// HashOf returns the CRC-32 (IEEE) of a tenant's name, which every language has, mixed by a multiplication.
func HashOf(tenant string) uint32 {
	name := unsafe.Slice(unsafe.StringData(tenant), len(tenant)) // A copy would be made on the heap.
	return crc32.ChecksumIEEE(name) * 0x9e3779b1
}

// ShardOf returns a tenant's shard in a cluster that was founded with so many, and has split none. It is the same
// in both regions. [Layout.ShardOf] allows for splits.
func ShardOf(tenant string, shards int) uint32 { return scale(HashOf(tenant), uint32(shards)) }

func scale(hash, shards uint32) uint32 { return uint32(uint64(hash) * uint64(shards) >> 32) }

// ShardOf returns the shard that has a tenant.
func (l *Layout) ShardOf(tenant string) uint32 {
	hash := HashOf(tenant)
	shard := scale(hash, l.GetFounded())
	for _, s := range l.GetSplits() {
		if s.Parent == shard && hash >= s.FromHash && tenant != s.Keeps {
			shard = s.Child
		}
	}
	return shard
}

// Count returns how many shards there are.
func (l *Layout) Count() uint32 { return l.GetFounded() + uint32(len(l.GetSplits())) }

// Through returns the layout as it was when there were at most so many shards.
func (l *Layout) Through(count uint32) *Layout {
	if count >= l.Count() {
		return l
	}
	splits := max(count, l.Founded) - l.Founded
	return &Layout{Founded: l.Founded, Splits: slices.Clip(l.Splits[:splits])}
}

// BirthOf returns the split that made a shard, or nil.
func (l *Layout) BirthOf(shard uint32) *Split {
	if shard < l.GetFounded() || shard >= l.Count() {
		return nil
	}
	return l.Splits[shard-l.Founded]
}

// SplitsSince yields the splits since there were just so many shards, in order.
func (l *Layout) SplitsSince(count uint32) iter.Seq[*Split] {
	if l.BirthOf(count) == nil {
		return slices.Values([]*Split{})
	}
	return slices.Values(l.Splits[count-l.Founded:])
}

// NextSplitOf returns a shard's first split since there were so many shards, or nil.
func (l *Layout) NextSplitOf(shard, count uint32) *Split {
	for _, s := range l.GetSplits() {
		if s.Parent == shard && s.Child >= count {
			return s
		}
	}
	return nil
}

// AncestorOf returns the shard that had a shard's tenants when there were at most so many.
func (l *Layout) AncestorOf(shard, count uint32) uint32 {
	for shard >= count && l.BirthOf(shard) != nil {
		shard = l.BirthOf(shard).Parent
	}
	return shard
}

// LineageOf returns only the splits that decide whether a tenant is in a shard. It is of use for nothing else.
func (l *Layout) LineageOf(shard uint32) *Layout {
	lineage := &Layout{Founded: l.Founded}
	for _, s := range slices.Backward(l.Splits) {
		if s.Concerns(shard) {
			lineage.Splits = append(lineage.Splits, s)
			shard = s.Parent
		}
	}
	slices.Reverse(lineage.Splits)
	return lineage
}

// Extent is the range of hashes that a shard's tenants have.
type Extent struct {
	First, End uint64
	// Only is the shard's one tenant, if that was isolated.
	Only string
}

// Extents returns each shard's.
func (l *Layout) Extents() []Extent {
	founded, extents := uint64(l.GetFounded()), make([]Extent, 0, l.Count())
	start := func(shard uint64) uint64 { return (shard<<32 + founded - 1) / founded }
	for shard := range founded {
		extents = append(extents, Extent{First: start(shard), End: start(shard + 1)})
	}
	for _, s := range l.GetSplits() {
		extents = append(extents, Extent{First: uint64(s.FromHash), End: extents[s.Parent].End})
		extents[s.Parent].End = uint64(s.FromHash)
		if hash := uint64(HashOf(s.Keeps)); s.Keeps != "" {
			extents[s.Parent] = Extent{First: hash, End: hash + 1, Only: s.Keeps}
		}
	}
	return extents
}

// Concerns reports whether a shard is the parent or the child. The split may be nil.
func (s *Split) Concerns(shard uint32) bool {
	return s != nil && (s.Parent == shard || s.Child == shard)
}

// Equal reports whether two splits are the same. Either may be nil.
func (s *Split) Equal(other *Split) bool {
	if s == nil || other == nil {
		return s == other
	}
	return s.Parent == other.Parent && s.Child == other.Child && s.FromHash == other.FromHash && s.Keeps == other.Keeps
}

// ShardLayout returns the region's layout, whether or not a shard has split.
func (s *StatusResponse) ShardLayout() *Layout {
	if s.GetLayout() != nil {
		return s.Layout
	}
	return &Layout{Founded: s.GetShardCount()}
}

// ShardLayout returns the region's layout, whether or not a shard has split.
func (r *RoutesResponse) ShardLayout() *Layout {
	if r.GetLayout() != nil {
		return r.Layout
	}
	return &Layout{Founded: uint32(len(r.GetShards()))}
}
