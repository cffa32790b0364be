# 166. A waiting survivor raises false alarms

**How it showed.** In a survivor of six nodes, one of the directory's processes was dead and another restarted. The status said that the witness could not be reached, though it was up.
After `vouch region` it said that the region "once ran on other machines", though nothing had moved.

**Cause.** The status called the witness unreachable whenever the directory's leader had no use of it. A leader with no majority does not ask it, and a boot that only one region has registered grants nothing.
For the second, `confirm` in `lease/amend.go` ran before a new leader had looked up its seats. It recorded the empty list as known, so all three counted as left, and a move that the other region had not heard of could have been forgotten.

**Fix.** The alarm goes by the witness's answers to pings, and another says that it answers but does not serve. The status's `witness` is `down` in both cases. An empty list is not recorded.

**Tests.** `test/stories/requests/false_alarms_test.go` has both.

**Cost.** A vouch that reaches a leader in its first moment does not cover an unheard move, and may have to be repeated.

**Found by** an independent tester of the fix of bug 124, on real processes.
