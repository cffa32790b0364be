# 2308. A replay made a guard true again

**How it showed.** Each region packed an order with a plain merge, and cancelled it "if packed", with an add to the stock. Two takeovers stranded both pairs.
The summary called all four items clean, and a bulk replay restocked twice. With force one takeover was enough: a forced put brought back the crate that a `min`
guarded, or a merge of another field met the next `if`. Before an upgrade from 0.3.0 was finished, two operators who replayed at once did it too.

**Cause.** [1570](1570-a-forced-write-meets-the-next-guard.md) took a merge for an override only if it had a conflict, an add never, and a `min` or a `max` for no guard.
A leader rehearsed each replay before it proposed that, and each of two rehearsals missed the other replay.

**Fix.** [One rule](../decisions/a-replay-never-makes-a-guard-true.md), at level 5. Below that level the leader rehearses the rule, and proposes a guarded add only if
no other decision on the shard's ledger has been proposed since the rehearsal began.

**Cost.** Orders are `guard` after a forced or retried put of their stock over other sales, where force used to make them. Until the upgrade is finished, a shard
makes guarded adds by id one at a time, and rehearses each step of a bulk replay.

One tenant's run of replays could leave another's guarded add no moment with nothing proposed. Decisions are now counted by a hash of their tenant (`TestAScreenedReplayWaitsOnlyForDecisionsThatBearOnItsTenant`).
A guarded add by id still waits for a bulk replay of its own tenant, or of all.

**What stands.** A leader that still runs 0.4.0 applies that release's rules. No newer node can stop it: it takes requests itself, and a follower that refused its entry would diverge.
`TestALeaderOfThePreviousReleaseRestocksOnce` is expected to fail.

**Test.** `TestNoOrderIsRestockedTwice`, and `test/stories/ledger/overrides_test.go` at levels 3, 4 and 5.

**Found by** a model, testing on real processes.
