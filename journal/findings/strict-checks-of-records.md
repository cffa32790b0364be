# Strict checks of records

A review, made by a model, listed checks that were off, had been loosened, or passed by luck. This is what came of each.

## Two checks were off on real processes

A shard panics if a command changes its state unannounced, and a scan overwrites what it has lent. Both asked `testing.Testing()`, which is false in the binary that a test starts.
They now ask `selfcheck.On()`. The harness and the audit build with `-tags=selfcheck`, and a panic in a node's log now fails the audit too.

One bug is planted for each (`test/mutants/selfcheck_test.go`). `TestNoFaults` catches each with the checks on, and passed with both planted and the checks off.

## Tenants that are created again

`history.CreatedAgain` is gone. It let a whole identity outlive its deletion once any answer said `created` under a higher epoch, and so spared the deleted tenant's own documents.
Two tenants can still share an identity ([950](../bugs/950-a-stranded-deletion-destroyed-the-next-tenant.md)), but not a first epoch. The workload's scopes and tags now have that, as real credentials do.
A deletion must take everything up to its own first epoch, from answers and from files (`TestADeletionSparesOnlyALaterTenantOfItsIdentity`).
An answer may show a later one only if disks were lost, or its creation was sent before the deletion was done.

One allowance is left. Once the deletion of an identity is ordered, no tenant of it is owed its writes, since a stranded order may rightly come to delete a retry of the creation. The story of bug 950 covers that.

## Checks that had been loosened

| Check | What we found | What shows that it is strict |
|---|---|---|
| Disks restored under `vouch-after` | The fault is back | A new script, `TestDisksThatAreRestoredUnderTheStandingWord`, catches bug 711 when that is planted |
| A `both` write that one region kept | The demand was back, but had little to judge: a region's old disks were noted as empty ones. They now have their date | `TestBothWritesThatOnlyTheDeposedRegionKept` plants the loss in its record. It also catches a salvage that drops those writes |
| Two writes with one epoch and `seq` | A pair within a lease is excused only if their region loses disks | `TestViolations` plants such a pair in a record |
| A slow drain refuses no read | The older model of the link [was wrong](../bugs/795-refusals-in-a-drain.md) | A planted bug that takes a slow drain for none refuses 59 reads under the newer one |
| The ledger's count after a deletion, and erased entries | Both are strict again | `erased_test.go` plants each in a record |
| A deleted tenant after lost disks | Still loose. Now only a region that lost its disks, or was made to give way to the other's, may show one | `TestLostDisksLetNoHealthyRegionShowADeletedTenant` |

**The flood's first sample** went from 15 s to 20 s in `ab017b6d`, and cannot go back. That commit made a node wait for three trials of 5 s, in place of one, before it slows a flood, so that the other region can first stop its reads.
Before it the backlog peaked at 10 s. Since then it peaks at 20 s, and is 264 entries at 15 s, 305 at 20 s and 285 at 30 s. Release 0.2.0 documented the 15 s.
The story now demands that the flood has not waited at 15 s, and that the backlog shrinks in each 5 s from 20 s. It catches one trial, and four.

**A witness that serves a replaced founding** was a planted bug that the simulator's stories had stopped catching. A bisection found `2b28d0ca`, well before the rules that had been blamed.
It added a second test of `disowned`, so the planted edit no longer made a bug. With both tests taken out, 13 stories of 15 fail, as they did at first. The entry is back.

## Two stories that passed by luck

`stories.WithSeeds` tells a story with several seeds.

- `TestALatecomerThatIsStillAwaitedAddsNoDowntime` failed 88 runs of 600. The system was wrong: [bug 1090](../bugs/1090-a-latecomer-that-led-listed-a-loss.md).
- `TestAMoveWhoseAnswerWasLostCountsAsRecorded` failed 37 of 100. The story was wrong. A drain passes through four seats for 50 ms, and in the three runs that we traced West had recorded those.
  East then has no quorum beyond them, and rightly keeps its lease. The story's own check of what West had recorded could also read an answer of East's.
  Both moves are now changes of address. It passes 200 seeds, and still catches its planted bug.

## Two seeds of 25bedfdd

**153570001683** is [bug 341](../bugs/341-writes-to-a-revived-tenant-outlive-its-deletion.md). East went on from old disks, wrote two deleted tenants under higher epochs, deleted them again, and then gave way.
Six of those writes stayed in the ledger, so no purge could end. `TestATenantThatWasRevivedAndDeletedAgainIsPurged` tells that. It fails on `25bedfdd`, and passes now.

**150571230011** was the checker's fault, and was still there. One tenant had 31 failed conditions under way at once, and Porcupine tries their subsets. It gave up after a minute.
The writes' order is known, so no search is needed: `hasOrder` applies each write as late as it can, in one pass. A test compares it with Porcupine on 10,000 small histories.
With it `25bedfdd` passes that seed, so nothing was hidden. The checker also no longer depends on a clock.

## One more mistake of the checker

Seed 600109149 stranded a branch that had left another branch. The checker took its fork for a position of the trunk, and so did not see that a record was left by the replay of an earlier branch, which a later one may follow.
A write of a higher epoch now counts as later too (`mayFollowEarlierBranch`).

## Later writes that an item must report

`laterWrite` and `writeUnderReplays` gave up in two cases. The reason for both is that a surviving write may be the replay or the retry of a stranded one.

| They gave up on | They now give up only if | Further demands in the 217 kept seeds |
|---|---|---|
| Any branch whose region lost disks | The write may remake an item of another line, a request, or an incomplete item | 19,699 |
| A write with a stranded one's content | It may be of that one's intent, which must have a replay or an unanswered attempt to account for a write that no answer names | 28 |

All those demands were met. `TestOnlyAWriteThatMayRemakeAnItemIsNoConflict` plants four hidden writes, and the earlier rules saw none.

## What is still wider than its reason

- A delete that no answer names may be of several intents. If one is a stranded write's, or a stranded write of that content has no known intent, it is excused. The record cannot tell them apart.
- After lost disks, an item of any other line counts, since the record does not show which lines were one branch.
- `checkResolution` judges no replay in a run that lost disks. Only the conflicts of open items are judged there.
