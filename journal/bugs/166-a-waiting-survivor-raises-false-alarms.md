# 166. A waiting survivor raises false alarms

Still open in part: the alarm about the witness.

**How it showed.** In a survivor of six nodes, one of the directory's processes was dead and another restarted. The status said that the witness could not be reached, though it was up.
After `vouch region` it said that the region "once ran on other machines", though nothing had moved.

**Cause.** The first has not been traced. For the second, `confirm` in `lease/amend.go` ran before a new leader had looked up its seats. It recorded the empty list as known, so all three counted as left, and a move that the other region had not heard of could have been forgotten.

**Fix.** An empty list is not recorded. None has been tried for the first alarm.

**Tests.** `internal/core/false_alarms_test.go` has both. That of the witness is expected to fail.

**Cost.** A vouch that reaches a leader in its first moment does not cover an unheard move, and may have to be repeated.

**Found by** an independent tester of the fix of bug 124, on real processes.
