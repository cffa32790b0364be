# 2315. An item said `quota` wrongly, another named nobody, and numbers skipped after moves

**`quota`.** A stranded write made a document longer and took it out of an index, so it freed room. Its item said `quota`, and its replay was made. The verdict counted records and not
indexes, and a listing kept it though its rehearsal met no obstacle. Now only the write itself judges the quota, in a rehearsal or in earnest.
It had also hidden [a conflict](2461-a-quota-hid-a-conflict.md). The tests are in `test/stories/indexes/ledger_quota_test.go`.

**`resolved_by`.** An item that a commit resolved named nobody. From level 5 it names the commit's sender, or the operator who replayed that commit. The test is `TestAResolvedItemNamesWhoSentTheCommit`.

**Numbers.** After 34 moves a sequence went from 1 to over ten million. Only a tenant's history tells a takeover from a move, and it has 32 epochs, so the oldest had to count as a takeover.
From level 5, a move whose tenant has taken no number for 16 epochs catches the sequences up, as a commit that took none would. Its entry carries the change, and what that replaces.
The test is `TestNumbersPassATakeoverAndNoMoveHoweverManyFollow`.

To note the shard's term beside the last number would have been less code. But a raise comes in the same term as its takeover, and to miss one could give a number twice.

**Cost.** A move reads each tenant's history once more. The same gap before a tenant's very first number is [2703](2703-a-first-number-after-many-moves.md).

**Found by** a model, testing on real processes.
