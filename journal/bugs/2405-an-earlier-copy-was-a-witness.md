# 2405. An earlier copy passed for a witness of a lost file

**How it showed.** A file was lost from the overlap of two copies. A restore exited with 0 without its order.

**Cause.** Any copy in the next generation with the same token was taken for proof that the hole had no write, though it may be older than the hole.

**Fix.** A copy counts only if its own generation shows no write after it until the time (`witness.go`).

**Cost.** None.

**Test.** `TestAnEarlierCopyIsNoWitnessOfAMissingFile`.

**Found by** a model, testing on real processes.
