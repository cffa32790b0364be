# Checks that became looser

2027-01-10

A second reader, which was a model, went through the changes to existing tests up to `f4bf1f3c`. It found two checkers looser than their seeds needed, and `986bfc0c` mends those. These still stand:

| Commit | What can pass now | The smallest remedy |
|---|---|---|
| `57420c19`, `16326e99` | `elector.outrank` has no planted bug, and its test goes by a one-sided mean | Restore both, or delete the rule |
| `d4b4d45a` | After lost disks a replay can have a lost write's number (seed 17000019). The checker and the manual allow that | Refuse such replays |
| `30882451` | The checker stops foreseeing a guard's pass after any replayed put, delete or merge of its record | Count only replays that found another document |
| `729ac41e` | Before an upgrade, a leader whose disk takes 200 ms may go on leading. The story's disk now takes 1 s | Restore 200 ms |
| `729ac41e` | Items may be emptied after two days, where it was one. The manual now says so | Demand emptied items after the first leap |
| `723de2a9` | The stale follower of `catchup_test.go` may no longer count as current when it is asked | Demand that deadline in the first subtest |
| `9420ca6e` | An item's refusal by a unique index is believed | Demand a record that clashes |
| `033fb36b` | A quarter of the writes may be counted twice after old disks | Compare with the union of both logs |
| `0b74c60c` | The room that a tenant with no quota must get in a cut is halved, with the reserve for a rejoin | |

Since then, an item may say `before_unknown` with no disk lost, if the simulator saw its shard abandon its log after the write, and a rival takeover followed. Abandoning drops
the undos by design. In seed 1008000002 they were gone up to offset 131, and the rival's fork was at 84. No second reader has checked that change.

Seeds 17000019, 2001000011, 150001000026, 23000000001 and 20000000003 changed a checker, and are not among the kept seeds.
The value cache's tests covered prefetching beside a compaction, and nothing does now.
