# 86. Falsely vouched disks cut off a write that both regions had

**How it showed.** A write was acknowledged with `Durability: both`. East came back on disks from before it, was given a false `vouch region`, and took over while West was down. When West returned, the write went to the ledger.
That was listed as unavoidable.

**Cause.** A survivor gave way only for entries that the other region had trimmed.

**Fix.** A shard remembers that it went on by such a word (`presumed_current`). If its peer shard then has entries that both had, and it lacks them, the word was false, and it gives way (`yieldsTo` in `ownership/reconcile.go`).
What it wrote meanwhile goes to the ledger, and none of that can have been acknowledged as `both`. For East's own entries, West's inbox shows what both had. For West's, only West's record of East's answer does,
so a `both` write is now acknowledged only once that record is committed (`RecordDelivery` in `shard/before.go`). Without it, a true word would have to give way too, to any such write that was on its way.

**Tests.** `TestFalselyVouchedDisksGiveWayToAWriteThatBothRegionsHad` and `TestTrulyVouchedDisksDoNotGiveWay`, in `test/stories`.

**Cost.** A `both` write waits for one more commit in its own region, unless another write has carried the record meanwhile. After a false word the ledger may get many writes in place of a few.

**What stands.** `vouch disks` gives up what only the other region has, and says so. A survivor that had abandoned its log could not give way either, until a re-seed [filed trimmed writes](126-disks-that-were-put-back-undid-later-writes.md).

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
