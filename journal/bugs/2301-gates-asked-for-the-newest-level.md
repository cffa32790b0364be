# 2301. Gates asked for the newest level

**How it showed.** By reading. Once a fix added level 5, an upgrading cluster would have refused indexes, `safe`, `next`, `latest` and most keys until its upgrade was finished.

**Cause.** The router and an import's dry run compared the cluster's level with `release.Newest`, which each release raises.

**Fix.** `Request.NewFeature` returns the level that the request needs. Each change of level 5 has its own name in `internal/release/fifth.go`.

**Test.** `TestThePreviousReleasesFeaturesWorkThroughAnUpgrade`. `TestNoFeatureIsGatedByTheNewestLevel` allows the name only in the files that describe the binary.

**Found by** a model's review.
