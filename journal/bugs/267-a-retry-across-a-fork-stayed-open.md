# 267. A retry across a fork stayed open

**How it showed.** A recovery went on from old disks, and clients made the lost writes again under their idempotency keys. The later disks then came back, and `homeport recover --keep` chose them.
The retries went to the ledger, where their first attempts superseded all but two. A forced replay of those two would have made each write twice.

**The cause.** Both tenants had been written and then moved before the retry, so their stranded writes lay in both logs. A write with an item's key counts as an older use of that key if it came before the item's branch,
and that was judged by `seq` alone. The branch in the second log began at a `seq` above the first attempt's, though the two sides had parted below it.

**The fix.** A shard that hands over both logs says where each parted from the survivor's. A write came before such a branch only if its place in its log is no later (`shard/parting.go`).

**The test** is `TestARetryOnTheSideOfAForkThatGivesWayIsSupersededByItsFirstAttempt` in `test/stories`.

**Found by** an independent check on real processes.
