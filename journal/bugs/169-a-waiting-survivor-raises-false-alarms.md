# 169. A waiting survivor raises false alarms

Still open.

**How it showed.** In a survivor of six nodes, one of the directory's processes was dead and another restarted. The status said that the witness could not be reached, though it was up.
After `vouch region` it said that the region "once ran on other machines", though nothing had moved.

**Cause.** The first has not been traced. For the second, `confirm` in `lease/amend.go` runs while the keeper's list of seats is empty. It records that list as known, so all three seats count as left (`knowSeats`).

**Fix.** None has been tried. Whether the empty list does more harm than the alarm has not been checked.

**Tests.** Both of `internal/core/false_alarms_test.go` are expected to fail.

**Found by** an independent tester of the fix of bug 124, on real processes.
