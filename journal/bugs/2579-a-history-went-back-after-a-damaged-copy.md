# 2579. A record's history went back after a damaged copy

**How it showed.** Seed 5203 of the archive's model. `homeport history` told a version, then an older one from a copy, and then the first again.

**Cause.** The oldest generation had lost its copy, so its writes were of no known tenant. The next generation's copy, which overlaps those, passed for a new one's.

**Fix.** Such a copy is old news if a later write under one of its tenant's epochs has been told (`past/history.go`).

**Cost.** None.

**Test.** That seed is kept in `TestEveryTimeIsRestoredWholeOrRefusedForCause`.

**Found by** a seeded test that a model wrote.
