# 107. A second founding acknowledged a rotation that the first never heard of

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), East had moved to new machines, which were cut off from all but the witness. Its founders started on empty disks, and West came back on disks from before the move.
A secret was rotated at the founders. The answer was 200 and not `provisional`, and East's new machines went on honouring the old secret until all met.

**Cause.** The lease [deals with one founding of a region](26-a-region-was-founded-twice.md), but the directories exchanged credentials with whoever answered. That went wrong in five ways.

| What went wrong | The rule now |
|---|---|
| A founding that nobody had accepted acknowledged a change | A directory that waits to be confirmed acknowledges none, and judges no token but the bootstrap one |
| West called a revocation final because a stranger had recorded it | Only the founding that West deals with can make a change final, and only once it is confirmed |
| West on old disks and a second East each caught up from the other, and honoured a secret that both regions had revoked | Only that founding can say that a directory has caught up |
| The first East had moved unseen and was displaced, so the others saw only a restart | A directory that has moved unseen, or is told that another has its place, stops judging while it has no lease and is not heard by the other region |
| The first East was ousted while it was isolated, and went on serving reads to a secret that its successor then revoked | The region that ousted it records that it may still run. So does a directory that hears of it from the witness. Neither region then acknowledges a change until `homeport vouch replaced` |

`directory/namesakes.go` has the rules, and `lease/credentials.go` what they rest on. A revocation that cannot be acknowledged is still recorded, and is answered `unavailable` with an unknown outcome. A `PUT` is refused with nothing applied.

**A hole in the last row.** Only the region that had ousted the first East recorded that. If it then lost its disks, both regions called a revocation final with no operator's word, and the first East went on honouring the secret.
The other region now keeps a copy, and makes it its own when the first restarts on unproved disks (`TestAnOustedFoundingIsRememberedThoughItsOusterLosesItsDisks`). After such a restart the word may be needed in both regions.
Nor did the status name this wait, so an operator met it only when a secret had to be changed. It now has an alarm.

The last row could also be closed by having every region stop judging when it has neither a lease nor the link. But an isolated region is promised to serve reads, and it cannot tell whether it has been replaced.

**What this does not cover.** If both regions go back to disks from before a revocation, nobody that they deal with has it, just as with a write. They list a possible loss. And a second founding of which
neither the other region nor the witness can know is bug 26.

**Tests.** `stranger_revocation_test.go`, in `test/stories`, has a story for each row, and one of a region that only lost its disks or its power and needs no word.

**Cost.** After a power loss, and in a new cluster, tokens are judged and credentials can be made only once the directory is confirmed or vouched for. A region that was founded again on other machines needs an operator's word before
credentials can be changed. One that has moved its directory in a cut and lost its lease refuses reads too. The lease record has two more fields, the bulletin one, and the directories' exchange three.

**Found by** an independent reader's check of the promises, on real processes.
