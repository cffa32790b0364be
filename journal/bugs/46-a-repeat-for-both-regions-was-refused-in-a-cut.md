# 46. A repeat for both regions was refused in a cut

**How it showed.** A write with `Homeport-Durability: both` was acknowledged. During a cut its repeat, with the same idempotency key, was `owner_unreachable` and `not_applied`, although both regions had the write.

**The cause.** The write was refused for want of the link before its key was looked at.

**The fix.** Before that refusal the leader looks for the key (`router/fence.go`). A repeat is proposed like any other, and gets its first answer if the other region is known to have the write. If not, its outcome is `unknown`.

**The test** is `TestInACutARepeatGetsItsFirstAnswerUnlessItAsksForBothRegions` in `test/stories`. Since [bug 716](716-a-both-repeat-was-acknowledged-with-one-copy.md), such a repeat is refused with an unknown outcome.

**What it cost.** In a cut, the repeat of a write that has not crossed the link waits 3 s for it, and is not refused at once.

**Found by** an independent review of `cd3f5b49`.
