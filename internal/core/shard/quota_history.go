package shard

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file is for the changes of quota that are made below the level release.Rolling. A later one is acknowledged only
// once it is safe, so a retry that meets no first attempt is a change like any other, and must not be undone.
//
// An earlier change may be acknowledged in a cut. It has one identity, its idempotency key, and one place in the order,
// that of its first attempt. But a region that lacks the first attempt takes the retry for a new change:
//
//  1. East sets the quota to A, and then to B. Both are stranded or lost, and so is A's answer.
//  2. A is retried in West, which has taken over.
//  3. East's changes arrive. A's retry is newer than B, and yet B must end in force.
//
// So a decision carries those that led to it, wherever it goes. When two such histories meet, their retries are set
// aside before they are compared, and the tenant's owner keeps the keys of both, whichever stands. If B was West's own
// change, and A's retry has replaced it, B is put back.

// mostEarlierQuotas bounds a history. If more changes than this are retried, the retries stand.
const mostEarlierQuotas = 32

// isEarlierQuotaRequest reports whether a request's number is one hash of both its key and its max_bytes.
func isEarlierQuotaRequest(request uint64) bool { return request&1 != 0 }

// quotaRequestOf is quotaRequest, unless a change or its first attempt is of the earlier level.
func (c *change) quotaRequestOf(r *pb.SetQuotaRequest) uint64 {
	if r.GetIdempotencyKey() == "" {
		return 0
	}
	earlier := xxh3.HashStringSeed(r.GetIdempotencyKey(), uint64(keyspace.QuotaOf(r.MaxBytes))) | 1
	if c.Allows(release.Rolling) && c.unlessRemembered(r.Tenant, earlier) != 0 {
		return quotaRequest(r)
	}
	return earlier
}

// history returns a decision and those that led to it, newest first.
func history(d *shardpb.Decision) []*shardpb.Decision {
	if d == nil {
		return nil
	}
	return append([]*shardpb.Decision{d}, d.Earlier...)
}

func hasDecision(list []*shardpb.Decision, d *shardpb.Decision) bool {
	return slices.ContainsFunc(list, func(o *shardpb.Decision) bool {
		return o.Origin == d.Origin && o.Incarnation == d.Incarnation && o.Offset == d.Offset
	})
}

// noteFork is for an entry after which a client may retry a change that this region lacks.
func (c *change) noteFork() { c.state.ForkedAtAgeMs, c.restated = c.state.AgeMs, true }

// noteHistory gives a new decision the changes whose keys have not expired, and the one before those without its key.
func (c *change) noteHistory(tenant string, d, was *shardpb.Decision) {
	if c.Allows(release.Rolling) {
		return
	}
	d.MayBeRetry = c.state.AgeMs <= c.state.ForkedAtAgeMs+uint64(writerKeepsKey.Milliseconds())
	for _, earlier := range history(was.CloneVT()) {
		earlier.Earlier = nil
		if c.unlessRemembered(tenant, earlier.QuotaRequest) != 0 {
			earlier.QuotaRequest = 0
		}
		d.Earlier = append(d.Earlier, earlier)
		if earlier.QuotaRequest == 0 || len(d.Earlier) > mostEarlierQuotas {
			return
		}
	}
}

// beneathRetries returns the newest decision in a history that is no retry of one in a rival history. It returns nil if
// there was none before the retries.
func beneathRetries(d, rival *shardpb.Decision) *shardpb.Decision {
	own, other := history(d), history(rival)
	for _, later := range own {
		isRetry := later.MayBeRetry && later.QuotaRequest != 0 && !hasDecision(other, later) && slices.ContainsFunc(other, func(first *shardpb.Decision) bool {
			// If its region had the first use of the key, then the key had expired.
			return first.QuotaRequest == later.QuotaRequest && !hasDecision(own, first) &&
				compareTermsAndBumps(later, first) > 0
		})
		if !isRetry {
			return later
		}
	}
	if d.GetSerial() > uint64(len(own)) {
		return d // What came before is not known.
	}
	return nil
}

// onlyRetries reports whether a history adds nothing but retries to the one in force.
func onlyRetries(d, now *shardpb.Decision) bool {
	beneath := beneathRetries(d, now)
	return beneath != d && (beneath == nil || hasDecision(history(now), beneath))
}

// undoRetries returns nil unless a history ends in retries that replaced a change which came after the rival history.
// It then returns a decision that follows those retries, and repeats that change. The change may turn out to be a retry
// too, so the decision has its key.
func (s *source) undoRetries(d, rival *shardpb.Decision) *shardpb.Decision {
	replaced := beneathRetries(d, rival)
	if s.beforeThirdRelease || replaced == nil || replaced == d || compareTermsAndBumps(replaced, rival) <= 0 {
		return nil
	}
	repeat := d.CloneVT()
	repeat.Serial++
	repeat.MaxBytes = replaced.MaxBytes
	repeat.QuotaRequest = replaced.QuotaRequest
	repeat.MayBeRetry = replaced.MayBeRetry
	repeat.Earlier = nil
	extendHistory(repeat, history(d))
	return repeat
}

// noteOutranked is for a decision that is made again. It gets the older changes that it replaces and never knew of,
// since their retries may follow it.
func noteOutranked(d, was *shardpb.Decision) {
	own := history(d)
	extendHistory(d, slices.DeleteFunc(history(was), func(other *shardpb.Decision) bool {
		return hasDecision(own, other) || compareTermsAndBumps(other, d) >= 0
	}))
}

func extendHistory(d *shardpb.Decision, older []*shardpb.Decision) {
	for _, earlier := range older {
		if len(d.Earlier) > mostEarlierQuotas {
			return
		}
		earlier = earlier.CloneVT()
		earlier.Earlier = nil
		d.Earlier = append(d.Earlier, earlier)
	}
}
