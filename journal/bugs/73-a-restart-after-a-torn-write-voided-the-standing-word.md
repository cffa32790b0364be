# 73. A restart of the process after a torn write voided `vouch-after`

**How it showed.** In seed 2000000064, one of the first with torn writes, a machine lost power in the middle of a write, came back and caught up. Its process then stopped for a full disk, and was started again.
Another machine was destroyed. No synced byte was lost, so the standing word was true, and yet the shard waited for an operator.

**Cause.** The fix of [bug 55](55-a-torn-write-counted-as-damage.md) covered further reboots, but not a restart that keeps the watermark. A log with any gap counted as reaching no position at all.
The watermark had been armed again before the torn segment was retired, so it seemed to show that the disk was old.

**Fix.** The watermark is compared with the log's true end. A tear in an earlier segment than the watermark's leaves the disk unproved, as after a reboot, but not known to be old (`openWatermark` in `replica/watermark.go`).
A gap in the watermark's own segment may be damage to a write that was synced, and still voids the word.

**Tests.** `TestAStandingWordCoversATornWriteThroughARestartOfTheProcess` and `TestAStandingWordDoesNotCoverALastWriteThatTheWatermarkShowsSynced`, in `internal/core/raft/replica`, and the seed.

**Cost.** None.

**Found by** the simulator's random runs.
