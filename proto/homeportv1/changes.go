package homeportv1

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
)

// The kinds of a Change.
const (
	ChangeReset   = "reset"
	ChangeRecords = "records"
	ChangeWrite   = "write"
	ChangeDeleted = "deleted"

	// These are given only with ForArchive.
	ChangeQuota    = "quota"
	ChangeIndex    = "index"
	ChangeHomes    = "homes"
	ChangeSettings = "settings"
	ChangeErased   = "erased"
)

// ParsePartition reads "I/N", which names one of N parts of the change feed, counted from zero.
func ParsePartition(text string) (partition, partitions uint32, _ error) {
	before, after, _ := strings.Cut(text, "/")
	i, errI := strconv.ParseUint(before, 10, 32)
	n, errN := strconv.ParseUint(after, 10, 32)
	if errI != nil || errN != nil || i >= n {
		return 0, 0, errors.New("partition must be I/N with I from 0 to N-1, such as 0/4")
	}
	return uint32(i), uint32(n), nil
}

// PartitionOf returns the part of the change feed that has a tenant. Like a shard, a part is a range of hashes.
func PartitionOf(tenant string, partitions uint32) uint32 { return ShardOf(tenant, int(partitions)) }

// IsProbe reports whether the request asks only whether its place still exists. It is false of nil.
func (r *ShardChangesRequest) IsProbe() bool { return r != nil && r.Items == 0 }

// Of returns the offset in one region's log. It is zero for nil.
func (o *LogOffsets) Of(origin Region) uint64 {
	if origin == East {
		return o.GetEast()
	}
	return o.GetWest()
}

// Raise makes the offset in one region's log at least so much.
func (o *LogOffsets) Raise(origin Region, offset uint64) {
	if origin == East {
		o.East = max(o.East, offset)
	} else {
		o.West = max(o.West, offset)
	}
}

// UndonePlace returns the place of a consumer that has passed entries which are no longer in force.
func UndonePlace() *FeedPlace {
	return &FeedPlace{At: &LogOffsets{}, Stale: true, Undone: true}
}

// Retreat returns the place to try next, if this one is no longer in force.
func (p *FeedPlace) Retreat() *FeedPlace {
	if p.Shown == nil {
		return UndonePlace()
	}
	passed := &LogOffsets{East: min(p.At.Of(East), p.Shown.East), West: min(p.At.Of(West), p.Shown.West)}
	return &FeedPlace{
		At: cmp.Or(p.Walk.GetSince(), passed), ReliesOn: p.Shown, Check: p.ShownCheck,
		Stale: true, Undone: p.Undone, Intact: p.hasEveryTenant(),
	}
}

// hasEveryTenant reports whether the consumer has each tenant whole, as of the place or of where its walk began.
func (p *FeedPlace) hasEveryTenant() bool {
	return !p.Undone && len(p.Skipped) == 0 && (p.Intact || p.Walk == nil && !p.Stale)
}

// Covers reports whether neither offset is below another's.
func (o *LogOffsets) Covers(other *LogOffsets) bool {
	return o.Of(East) >= other.Of(East) && o.Of(West) >= other.Of(West)
}

// AwaitsWalk reports whether nothing can be given from a place until a walk has begun.
func (p *FeedPlace) AwaitsWalk() bool { return p.At == nil || p.Stale }

// rollingFeature is as in Request.rollingFeature.
func (r *ChangesRequest) rollingFeature() string {
	switch {
	case r.GetForArchive():
		return "an archive"
	case r.GetFromNow():
		return "from=now"
	case r.GetFailOnGap():
		return "gap=fail"
	}
	return ""
}
