package apply

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// quotaRequestOf is quotaRequest, unless a change or its first attempt is of the earlier level.
func (c *Change) quotaRequestOf(r *pb.SetQuotaRequest) uint64 {
	if r.GetIdempotencyKey() == "" {
		return 0
	}
	earlier := xxh3.HashStringSeed(r.GetIdempotencyKey(), uint64(keyspace.QuotaOf(r.MaxBytes))) | 1
	if c.Allows(release.Rolling) && c.unlessRemembered(r.Tenant, earlier) != 0 {
		return quotaRequest(r)
	}
	return earlier
}

// noteFork is for an entry after which a client may retry a change that this region lacks.
func (c *Change) noteFork() { c.State.ForkedAtAgeMs, c.Restated = c.State.AgeMs, true }

// noteQuotaTrail gives a new decision the changes whose keys have not expired, and the one before those without its key.
func (c *Change) noteQuotaTrail(tenant string, d, was *shardpb.Decision) {
	if c.Allows(release.Rolling) {
		return
	}
	d.MayBeRetry = c.State.AgeMs <= c.State.ForkedAtAgeMs+uint64(writerKeepsKey.Milliseconds())
	for _, earlier := range rules.QuotaTrail(was.CloneVT()) {
		earlier.Earlier = nil
		if c.unlessRemembered(tenant, earlier.QuotaRequest) != 0 {
			earlier.QuotaRequest = 0
		}
		d.Earlier = append(d.Earlier, earlier)
		if earlier.QuotaRequest == 0 || len(d.Earlier) > rules.MostEarlierQuotas {
			return
		}
	}
}

// noteOutranked is for a decision that is made again. It gets the older changes that it replaces and never knew of,
// since their retries may follow it.
func noteOutranked(d, was *shardpb.Decision) {
	own := rules.QuotaTrail(d)
	rules.ExtendQuotaTrail(d, slices.DeleteFunc(rules.QuotaTrail(was), func(other *shardpb.Decision) bool {
		return rules.HasDecision(own, other) || rules.CompareTermsAndBumps(other, d) >= 0
	}))
}
