# 242. A word for a later restart ended the refusal of earlier keys

**How it showed.** Both regions were recovered from old disks, which lacked the second use of an idempotency key. Within the hour both lost power in a cut, and `homeport recover` truly vouched for each.
The retry of the lost write was then answered from the key's first use, and never made. That is bug 8 again.

**The cause.** Any `vouch region` was recorded as saying that the disks of the last recovery had been current.

**The fix.** A recovery notes each shard's incarnation, and the word counts only in that one (`mustNoteDisksCurrent` in `mirror/words.go`).

**What it cost.** Once a shard has restarted or been re-seeded after a recovery, or a fork was chosen, no word ends the refusal. It ends as the keys expire, within about an hour.

**The test** is `TestAWordForALaterRestartLeavesEarlierKeysRefused` in `test/stories`.

**Found by** an independent review of the five rules.
