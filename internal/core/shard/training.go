package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// mostWaitingReviews bounds a shard's queue. A tenant whose review is dropped has another later.
const mostWaitingReviews = 16

// queueReviews runs on the loop. A shard holds one review at a time.
func (s *Shard) queueReviews(reviews []apply.Review) {
	idle := len(s.reviews) == 0
	s.reviews = append(s.reviews, reviews[:min(len(reviews), mostWaitingReviews-len(s.reviews))]...)
	if idle {
		s.holdReview()
	}
}

func (s *Shard) holdReview() {
	if len(s.reviews) == 0 {
		return
	}
	of := s.reviews[0]
	var better *compression.Dictionary
	var read bool
	s.M.Go(func() {
		read = s.Look(func(r *reads.Reading) { better = r.BetterDictionary(of) })
	}, func() {
		if read && better != nil && s.status.Leading && !s.DiskFull() {
			d := &shardpb.TenantDictionary{Tenant: of.Tenant, Stored: better.Bytes()}
			s.Propose(&shardpb.Command{Body: &shardpb.Command_TenantDictionary{TenantDictionary: d}}, func(Result) {})
		}
		s.reviews = slices.Delete(s.reviews, 0, 1)
		s.holdReview()
	})
}
