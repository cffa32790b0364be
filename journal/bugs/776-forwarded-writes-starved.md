# 776. Forwarded writes starved behind local ones

**How it showed.** While a tenant flooded its owner, none of its 411 writes from the other region was made.

**Cause.** Both waited in one queue, in which a local write lasts 2.5 s and a forwarded one about 0.6 s.

**Fix.** They take turns in that queue (`enqueue` in `admission/writes.go`).

**Cost.** A flood of forwarded writes can take half of its own tenant's turns. One still fails if its owner is silent for 0.9 s, since that cannot be told from a cut.

**Test.** `TestATenantsFloodInOneRegionStarvesNoneOfItsWritesFromTheOther`.

**Found by** the project, which had admitted it.
