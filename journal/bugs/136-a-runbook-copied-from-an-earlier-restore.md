# 136. A documented recipe copied from an earlier restore

**How it showed.** In a cut, the recipe for getting a few records back restored a backup under a spare name, whose owner was West. Its `homeport get` then read in East, and put the document of the *previous* restore into the live tenant. Every command exited 0.

**Cause.** A read without a token may be old, and a restore gave none.

**Fix.** The restore of one tenant prints a token of what it has left, and the recipe reads after it.

**Test.** The end of `test/commands/testdata/restore-in-a-cut.txtar`.

**Cost.** The operator copies a token.

**Found by** an independent tester of the operator's tools, on real processes.
