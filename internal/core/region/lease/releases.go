package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
)

// A shard's page also lists the children that it has given tenants to (shard/split.go). A child is granted only once
// this very directory has heard that. An earlier one's word is not enough:
//
//  1. A shard splits. The parent and the directory return on disks from before that, and go on by an operator's word.
//  2. The parent writes the child's tenants.
//  3. The child's machines come back, with a directory that knows of the split. Both shards would write.
//
// A parent that forgets a release begins a history, and is told of it in its first grant (mirror/split.go).

// releaseOf reports whether a shard may be granted, and how its parent's present history gave it up, if that has.
func (g *grantor) releaseOf(shard uint32) (_ *ownership.Release, released bool) {
	if shard < g.l.s.directory.FoundedShards() {
		return nil, true
	}
	birth := g.l.s.directory.Near().PlannedLayout().BirthOf(shard)
	if birth == nil {
		return nil, false
	}
	parent := g.page(birth.Parent)
	if parent.GetDirectory() != g.l.keeper.incarnation || parent.GetReleasedThrough() <= shard {
		return nil, false
	}
	for _, release := range parent.GetReleases() {
		if release.Child == shard {
			return release, true
		}
	}
	return nil, true
}

// newReleases returns those of a claim that its page lacks. It leaves out any split that the directory has yet to recall.
func (g *grantor) newReleases(claim *leasepb.Claim, p *page) []*ownership.Release {
	known := len(p.GetReleases())
	if len(claim.GetReleases()) <= known {
		return nil
	}
	layout := g.l.s.directory.Near().PlannedLayout()
	unplanned := func(r *ownership.Release) bool { return layout.BirthOf(r.Child) == nil }
	return slices.DeleteFunc(slices.Clone(claim.GetReleases()[known:]), unplanned)
}

func addReleases(page *leasepb.Histories, releases []*ownership.Release) {
	for _, release := range releases {
		page.Releases = append(page.Releases, release)
		page.ReleasedThrough = max(page.ReleasedThrough, release.Child+1)
	}
}
