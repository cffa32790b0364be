# 274. A chain of resolving commits made a write twice

**How it showed.** X was stranded. R1 resolved it, and was stranded too. X was replayed. A commit R2 that resolved R1 was then accepted, so X and R2 were both in force.

**Cause.** A commit closed the whole chain, but only the items that it named had to be open.

**Fix.** Every item of the chain must be open (`unresolvable` in `shard/resolves.go`).

**Test.** `TestOfAStrandedCommitAndTheWriteThatItResolvesOnlyOneIsMade`.

**Found by** the check of the promises on real processes.
