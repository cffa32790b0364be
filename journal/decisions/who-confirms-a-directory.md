# Who confirms a directory

## The problem

A directory on unproved disks was confirmed by any directory of the other region, even one that had forgotten as much. And it replaced its predecessor if it had most of the same addresses.
Both were guesses. The first left [bug 26](../bugs/26-a-region-was-founded-twice.md) open. The second needed only one partition and a scheduler: between two sites, or at a survivor, the former machines
went on granting their own lease, and acknowledged hundreds of writes under a stale epoch (`test/stories/copies/rescheduling_test.go`).

## The decision

- Only a peer that holds a lease, or an operator, confirms a new history (`lease/confirmation.go`).
- The other region waits a predecessor out, or an operator declares it powered off (`lease/predecessor.go`).
- The witness lists retired histories in a file, and a directory that restarts asks it first (`witness/histories.go`, `lease/retired.go`).
  [Its votes are still only in memory](why-a-witness-with-no-disk.md). The file can only make it refuse, so an old copy is harmless.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a peer remember? | It is confirmed and holds a lease | Confirmed, with continuous uptime. A directory that was cut off and replaced has both (`TestADirectoryWithoutALeaseConfirmsNobody`) |
| When does waiting out begin? | When the witness has retired the predecessor, and still grants the peer a lease | When the peer names the successor. The predecessor can get the vote after that (`TestAPredecessorIsNotWaitedOutUntilTheWitnessHasRetiredIt`) |
| Who judges a declaration? | The other region, by whether it is later than the last founding that it heard | The successor. A true word would then cover a founding that came after it (`TestAnOldDeclarationDoesNotCoverALaterSuccessor`) |
| Does `vouch region` declare former machines off? | No, it is refused without the field | Yes. Its disks can be truly current while a predecessor runs that nobody has written to yet |
| What does a retired directory do? | It begins a history, if it has restarted or is wanted | Always begin one. Machines that were left running would then contend with their healthy successors |
| And a long restart that no witness knows of? | It lists a possible loss | Begin a history. Every stop and start between two sites would need an operator, against a successor that only a false word allows |
| Can hosts prove that they rebooted, in place of the word? | Not built | The model has no host IDs that a clone could copy, so it cannot show that to be safe |

These were settled by argument and by the model. Only the chosen designs were built; the first four rejected ones are planted bugs in `test/mutants/succession_test.go`.

## What went wrong on the way

- The witness was made to disown a history that the other region does not name, whatever its addresses. After a recovery on empty disks it then disowned both regions, each by the other's last record,
  and never read a new one. Two of the 16 random runs of the lease with a witness found that. It now hears a pair that name each other, once their predecessors' leases are over (`notePair`).
- The peer first said only that a predecessor was over. A region whose peer died in those 3 s then stayed unconfirmed, which two old stories showed. The peer now tells how long is left.
- The rules hid 19 planted bugs in the older guards. 14 are now planted together with the loss of the rules (`presuming`), and four have other tests.
  One of those four was also planted for the simulator's stories, which no longer catch it even then. That second entry was removed, and [later put back](../findings/strict-checks-of-records.md#checks-that-had-been-loosened).

## What it cost

179 stories of `internal/core` failed under the new rules with no operator. 144 of them needed only one who answers the waits that the status lists (`attendant_test.go`).

- Between two sites, every loss of power in a region needs an operator, even with `vouch-after`. So does a survivor's.
- So does a loss of power in both regions, unless there is a witness and `vouch-after` is set.
- If the witness restarts while a region is unconfirmed, *both* regions stop until the word: the other has nobody to grant it a lease. The file could say that no vote was held, but an old file would say so falsely.
- Between two sites, or beside a witness that is dead or has restarted without its file, a restart of over 5 s lists a possible loss that is almost never real.
- A region whose processes restart beside a dead witness waits one second longer.

A plain write or read costs nothing more.
