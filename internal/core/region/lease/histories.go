package lease

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
)

// A lease is given to a history. The region's lease alone would not keep a shard to one writer:
//
//  1. Most of a shard's machines are cut off, and run on. Their nodes are started on others, on empty or copied disks.
//  2. The shard goes on there in a new history. No failover term tells of that, and the directory has not restarted.
//  3. The former machines reach the directory, under the same names and perhaps addresses. With its lease, both would write.
//
// So the lease record has a page for each shard, with its present history and its retired ones. This file has the rules
// by which a page changes. The directory's leader grants the present history some time (grantor.go), and a shard
// does nothing for a client or for its peer shard without that (grant.go).

// ruling is what becomes of a claim.
type ruling int

const (
	// upheld says that the claim is the present history's.
	upheld ruling = iota
	// admitted says that it is to be.
	admitted
	// doubted says that the shard may have gone on elsewhere, unknown to the page. It must begin a history.
	doubted
	// superseded says that the shard has gone on elsewhere. It may begin a history once that one has no leader.
	superseded
)

// judge rules on a claim, for a directory in this incarnation. The page may be nil.
//
// A new history may replace any other. It lists a possible loss, and once it is granted it is confirmed and raises its
// epochs. A history that has been through all that would skip it, so it never replaces one that this directory took.
//
// A directory that has begun a history may have an old page, or none. It takes a shard that has run on since its last
// lease, which must then meet its peer shard (awaitsFounding in package mirror). One that has restarted may be this:
//
//  1. In a cut, two nodes are moved to other machines, are vouched for, and acknowledge a write.
//  2. Both are started on their former machines, whose disks are still proved, and whose directory knows nothing of step 1.
func judge(page *leasepb.Histories, claim *leasepb.Claim, directory uint64, pageIsCurrent bool) ruling {
	taken := page.GetDirectory() == directory
	switch {
	case taken && claim.GetHistory() == page.GetPresent():
		return upheld
	case slices.Contains(page.GetRetired(), claim.GetHistory()):
		return superseded
	case len(claim.GetPresumedLineage()) > 0:
		return judgePresumed(page, claim, taken || pageIsCurrent)
	case claim.GetKind() == leasepb.Claim_NEW:
		return admitted
	case taken, pageIsCurrent && page != nil && claim.GetHistory() != page.GetPresent():
		return superseded
	case !pageIsCurrent && claim.GetKind() == leasepb.Claim_RESTARTED:
		return doubted
	default:
		return admitted
	}
}

// judgePresumed rules on a new history that may go on unconfirmed, since its disks are never
// restored. The machines of a retired history have such disks too.
func judgePresumed(page *leasepb.Histories, claim *leasepb.Claim, pageIsCurrent bool) ruling {
	switch {
	case !pageIsCurrent:
		return doubted
	case page == nil || slices.Contains(claim.GetPresumedLineage(), page.GetPresent()):
		return admitted
	default:
		return superseded
	}
}

// admit returns a page with another present history.
// What an earlier incarnation granted is waited out once for all shards, and passed by the directory's own epoch bump.
func admit(page *leasepb.Histories, history, directory uint64) *leasepb.Histories {
	next := &leasepb.Histories{
		Present:   history,
		Retired:   page.GetRetired(),
		Directory: directory,
		Served:    page.GetServed(),
	}
	if page != nil && page.GetPresent() != history {
		next.Retired = append(slices.Clip(next.Retired), page.GetPresent())
	}
	if page.GetDirectory() == directory {
		next.Displaces = true
		next.PredecessorLingers = true
	}
	return next
}
