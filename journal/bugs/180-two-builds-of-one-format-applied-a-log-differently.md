# 180. Two builds of one format applied a log differently

**How it showed.** A rolling upgrade from `80304597` was accepted. The new build applied its Raft log again and appended one more entry, so replicas differed and a shard halted for good. No acknowledged write was lost.

**Cause.** Wire format 7 and disk format 14 were raised once, and later fixes went on changing what a command does under the same numbers.

**Fix.** The formats are now 9 and 16, and were raised after the last such change. A node refuses the peers and folders of every earlier commit. [The decision](../decisions/a-new-format-for-the-fixes.md) says how to move.

**Test.** `TestAFolderOfAnEarlierFormatIsRefusedAndLeftAsItIs` in `internal/core/raft/replica`. No test notices a change that needs a new format; `test/upgrade` only shows one that its load meets.

**Cost.** There is no rolling upgrade from any earlier format.

**Found by** an independent tester of the operator's tools, on real processes.
