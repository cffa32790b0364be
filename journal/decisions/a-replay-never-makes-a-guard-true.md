# A replay never makes a guard true again

2027-01-10

**The problem.** Two fixes ([1303](../bugs/1303-a-replay-restocked-twice.md), [1570](no-add-rests-on-an-override.md)) each left ways to restock an order twice
([2308](../bugs/2308-a-replay-made-a-guard-true-again.md)). Each had been checked against the forms that were known.

**The test came first.** `TestNoOrderIsRestockedTwice` joins 7 ways to cancel an order with 9 ways to prepare it, in two stranded branches and a live one. It tries each order of each
part of the items, with force and without, discards the rest, and also replays in bulk. That is 67,488 trials, of which CI runs a sample. The oracle reads only the stock and the order.

| Rules | Trials that went wrong | Trials in which a replay restocked |
|---|---|---|
| 0.4.0 | 2,390 | 16,315 |
| This rule, at level 5 | 0 | 16,029 |
| This rule, rehearsed by the leader at level 4 | 0 | 13,672 |
| With [the fix for hidden retries](../bugs/2463-a-hidden-retry-met-a-guard.md), at level 5 | 0 | 13,853 |
| The same, at level 4 | 0 | 12,152 |

Nearly all these histories have two branches that change one order, so they show the most that the rule costs. The test had no retries at first, and a tester found three forms through those.

It then got restocks in a commit of their own under a check, and a put after the cancellation. That is 217,860 trials. In CI's sample of 9,482, the rule above went wrong 111 times at level 5, and 125 at level 4.
With the fixes for [2463](../bugs/2463-a-hidden-retry-met-a-guard.md) and [2460](../bugs/2460-a-later-branch-reopened-an-order.md) the sample had none, but the whole had 42 at level 5. One branch's put was taken for another's edit, which had the same seq.
With that mended, the whole has none. Histories that share a shard seldom share seqs, so `TestNoOrderIsRestockedTwiceWhereBranchesShareSeqs` runs some alone.

**The rule.** A replay overrides a record unless that is just as its write found it. No guard of a stranded commit with an add holds on what was overridden. This asks nothing about
conflicts, force, branches or the kind of guard, which is where the earlier rule had gaps.

| Option | Why not |
|---|---|
| Compare only the fields that a merge sets | "Packed" may be a field of its own, which the other cancellation never touches. On paper |
| Compare only documents | A delete and the same put again, by a client or another branch, look like no change. So the record's last write must also be of the item's own branch. On paper |
| Let an add override as a merge does | Every order on a busy stock would spoil the next one's `min`. An add spoils only conditions that compare its field. On paper |
| Spare a `min` that guards only its own add | It would keep one-line orders after a forced recount. But it is one more distinction, and such a commit can pass the override on to another record. On paper |
| Take every `min` and `max` for a guard | Built first. Two older model tests failed, on adds that raise a number and have a `min`. Those can be made any number of times, so only a bound that the add goes toward is a guard |
| Trust a client's retry | The retry of "packed" does what its replay does. It cannot leave marks, since nobody knows it for a retry when it is made. So it counts as an override if anybody else has written its records |

**How many still need no person.** `TestABulkReplayMakesAShopsOrdersWithNoPerson` has each branch make 1,000 commits on 20 goods of uneven demand, and on the same older orders.
These are the items that one bulk replay made.

| | Stranded | 0.4.0 | This rule | Stranded by two takeovers | 0.4.0 | This rule |
|---|---|---|---|---|---|---|
| Orders | 507 | 507 | 507 | 1,018 | 1,018 | 1,018 |
| Deliveries | 47 | 47 | 47 | 92 | 92 | 92 |
| Notes | 100 | 96 | 96 | 208 | 205 | 205 |
| Packings | 192 | 174 | 174 | 380 | 340 | 340 |
| Cancellations | 154 | 142 | 142 | 302 | 269 | 267 |

That shop never puts its stock. If a stranded put of the stock is forced over other sales, the stranded orders behind it are all `guard`. That history has the same shape as the one that restocked twice.

**Before the upgrade is finished** replicas apply 0.4.0's rules, which `ledger_overrides_level4.go` keeps. A replay from then has no complete marks, so it is judged as a retry is.
The first version distrusted all of them after two takeovers, and so restocked nothing in the very history of the bug. Only an earlier branch's replays can be hidden, so only a later branch is distrusted.

**What the rule does not claim.** Two cancellations that would both be made with no takeover may both be replayed: the test leaves those histories out. And what a replayed add has brought may be taken away
under a `min`, since that is a delivery and an order.

**The checker** lost its excuse for an add beneath a failed condition beside 0.3.0. It [predicts less](../findings/checks-that-became-looser.md) of which guards pass.
