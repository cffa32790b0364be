# A late ask, and two vouches

2027-01-05

> Partly superseded by [A survivor needs no human](../decisions/a-survivor-needs-no-human.md): the witness no longer confirms that a region is current.

Two wrong answers were known in the right to write. This entry says how each was mended, and why our checks had missed the first.

## A late ask gave two writers

**The problem.** A review found this run, which needs no operator. It is the story in `test/stories/takeovers/lateask_test.go`.

1. West takes over from East with the witness's vote. Its disks are copied.
2. West reinstates East and gives up its vote, but the ask that says so is held up on its way to the witness.
3. West restarts from the copy, in a cut. The witness still holds its vote, and confirms it. West keeps the vote, and so grants its own lease.
4. The late ask arrives and releases the vote. East takes over. Writes were acknowledged under epochs 3, 2 and 3.

The witness ignores asks from before a restart, but only once it has believed the restarted directory, and it believes none that is still waiting.

| Option | Why not, or why |
|---|---|
| The witness believes a waiting directory | A waiting directory may be on old disks, and its charter would then be read as current |
| **A vote counts only in an answer that also grants** | Chosen. The witness grants only to a directory that it believes. It costs one round trip after such a restart |

**Why the model missed it.** `model/votes.pml` had two blind spots, and either was enough. A restart discarded every ask from before it, which assumed the very rule that
the code lacked. And every late ask was an accusation, which casts a new vote in the step that releases the old one. We found the second only because the mutant still survived after we had mended the first.

With both removed, the model breaks in 16 steps without the mend (`model/check votes region_confirms`). It also showed a second way in, which nobody had reported: a region that does
not rule hears of a forgotten vote while it waits, the late ask releases that vote, and the region then takes over with it (`model/check votes believed_vote`). The same rule closes both.
The witness has [since stopped confirming anyone](../decisions/a-survivor-needs-no-human.md#unproved-disks-always-wait), which removes step 3 altogether.

**Why the simulator missed it.** It had every ingredient, but drew each at a random time. The disks must be copied while the region rules. The ask must be late by more than a restart takes. And the
region must lose the witness between being confirmed and its next ask, which it sends in the same millisecond. More than 30,000 seeds never did that.

So faults can now wait for the protocol. Half the runs with a witness end with an *encore* (`test/simulation/encore.go`), a story whose faults strike when a node's standing changes, with its delays drawn from the seed.
Without the mend, 20 of the first 100 seeds then had two writers. The history is judged before the encore as well as after it. Our first draft judged it only afterwards, and the encore's loss of disks would have excused any write that was lost earlier in the run.

## Two vouches hid a forgotten takeover

**The problem** was [seed 6126064](../decisions/epochs-that-still-fell.md#two-vouches). Only a region that was still waiting proposed a doubt, so after a `vouch` in each region nobody did, and epochs stayed below those of a forgotten takeover for good.

| Option | Why not, or why |
|---|---|
| At the meeting, count a doubt only if the other region has no lease | By then it may have one, from a `vouch` of its own or from the region that forgot |
| Raise the epochs at the `vouch` itself | A doubt that only one region has recorded [is as dangerous as the takeover](../decisions/epochs-that-still-fell.md#a-doubt-that-only-one-region-knows) |
| **The charter records that a doubt is owed, and it is agreed at the next meeting** | Chosen. Each `vouch` that ends a wait costs one raise, even if it was true |

The first design stopped there. But a region that had only been frozen would then take a lease from the forgetful one at once, and write under its old epochs for the two round trips that the agreement takes.
So a region that owes a doubt concedes nothing. Both cases are stories in `test/stories/olddisks/forgotten_test.go` that failed first, and `model/agreement.pml` now allows a false `vouch` and has two more mutants.
