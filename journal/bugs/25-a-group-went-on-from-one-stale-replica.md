# 25. A group went on from one stale replica without waiting to be confirmed

**How it showed.** One of East's machines was cut off while a tenant moved to West. The link was cut, and East's other two machines came back on empty disks. East wrote the tenant
under its old epoch, and West under the new one. In the same way a directory forgot a takeover, and an epoch fell; or it forgot a revocation, and honoured the secret.

**Cause.** Shards and directories waited for the other region only after a restart in which no voter had stayed up. But a voter that stayed up proves nothing if it was behind.

**Fix.** Every Restart that may have lost entries is now marked `Whole`, where it is proposed (`replica/propose.go`), so shards and directories alike wait. Marking the entry, and not changing how it is read,
leaves the entries of existing Raft logs to apply as they did. The replica that stayed up also notes the restart, so that it cannot use a `vouch` that was given before it (`mirror/upkeep.go`).

**Tests.** The four in `test/stories/olddisks/stale_replica_test.go`.

**Cost.** When two of a group's three machines reboot together, or one does while another is missing, the group now waits a round trip for the other region. In a cut it waits for the heal or for `homeport vouch region`.
One story of the simulator and one of `internal/core` demanded that two rebooted machines go on with no operator, which was this bug. They now give that word, and still demand no operator after a stall or a restart of processes.

**A hole in that fix.** A replica that had been out of touch ever since it opened saw no restart, and so still used the earlier vouch: an acknowledged write read `not_found`. Such a replica now
uses only a vouch that was given after it first heard the other voters' present boots. `TestAnEarlierVouchDoesNotCoverAStaleReplicaThatWasNeverInTouch` shows it.

**Found by** an independent review of `cd3f5b49`.
