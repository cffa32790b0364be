# 1803. A moved node with stale settings is not called

**Open.** It costs time, and gives no wrong answer.

**How it shows.** Seed 160677100106. A node runs at a new address, and its `founders` and its cluster map name only machines that are gone. The other nodes' `founders` have been corrected, and yet it stays silent. Replicas that need it wait with `voters_missing`.

**Cause.** A node that has a directory calls a member only where the cluster map has it, and goes by `founders` only when it has lost the directory. The moved node would also prefer its own `founders` to the address that it was called from.

**What to do.** Correct that node's `founders` too, and restart it.

**Test.** `TestASilentMemberIsCalledWhereTheSettingsPutIt`, which is expected to fail, and `TestAMovedNodeReturnsOnceItsOwnSettingsAreCorrected`.
