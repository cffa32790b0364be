# 1303. A replay restocked twice

**How it showed.** Both regions cancelled one order, each with a merge under the order's ETag and an add to the stock. The stock was 6 in both histories. The prompt of `--force` said "overwriting", and it became 7.

**Without force too (1500).** If a second takeover stranded the other cancellation, both items were clean, since a later branch may follow the replay of an earlier one. A bulk replay restocked twice.

**Cause.** A replay dropped the `if_match` and `if_none_match` of every change, and worked the add out again.

**Fix.** In a commit that has an add, those are guards. The prompt says what becomes of adds and merges. See [the decision](../decisions/the-ledger-says-what-will-happen.md).

**Later.** [A forced write could meet the next item's guard](1570-a-forced-write-meets-the-next-guard.md).

**Test.** `TestForceWorksNoAddOutBeneathAConditionThatFails`, and the stories in `test/stories/ledger/guarded_adds_test.go`, before and after an upgrade is finished.

**Found by** a trial as a new user, made by a model. 1500 was found by reading, and a test then showed it.
