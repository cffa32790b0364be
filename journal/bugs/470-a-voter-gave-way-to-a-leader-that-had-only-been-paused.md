# 470. A voter gave way to a leader that had only been paused

**How it showed.** A leader was paused. Another voter's process restarted, so the other two began a history, and wrote on. Their leader was then
killed or paused, and the first woke. The remaining voter erased its sound replica, which left acknowledged writes on one replica. No disk had failed.

**Cause.** The fix of [bug 450](450-a-deserted-rival-in-a-later-term-never-rejoined.md) (45c3f006) let a replica give way to a leader of an earlier term, if most voters'
reports lacked its last Restart. But a report is kept until its sender makes another, and the new leader's last one was from just before that Restart.
Only the test of terms had kept such a report from counting. No release had the bug.

**Fix.** Against an earlier term, the placement must agree: no majority of the replica's voters is placed, and one of the leader's is (`leftBehindFor` in `replica/lineage.go`).

**Found by** review. `TestALeaderThatSleptThroughARestartErasesNobody` failed before.
