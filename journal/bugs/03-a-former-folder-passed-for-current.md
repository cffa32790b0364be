# 03. A former data folder passed for current

Still open in part.

**How it showed.** A node ran on a copy of its folder, and it and one peer acknowledged a write. While that peer was down, the node was started on the original folder again. The shard went on without the write, and listed no loss.

**Cause.** The watermark in `/dev/shm` proves that a disk has all that ran *with that memory*. The one beside the original knew nothing of the copy, and no peer remembered it.

**Fix.** A disk that is not proved current takes a new ID, and IDs are ordered. Each node records the latest ID of each peer, durably, before it hears that peer, and passes its records on in heartbeats (`replica/namesake.go`). A node that is told
of a later disk than its own loses its proof, takes a higher ID, and compares logs with every voter as any old disk does. The watermark also covers the file of records, so an older copy of that is noticed.

The new timing showed an older hole. A replica that had ruled a loss out, and then had to compare again because the best log had gone with its disk, did not report that loss. It does now (`conclude` in `replica/compare.go`, shown by `TestRandomLossesAreReported`).

**Test.** `TestAFormerFolderDoesNotPassForCurrent`, in `internal/core`.

**Cost.** Heartbeats are about 30 bytes longer for each peer. A node hears a peer that has rebooted only after one small file is synced, so not while its own disk hangs. `copies/NAME` has a new format, and the first start on an old one is like a reboot.
An ID starts from the calendar. If that has gone back, and a voter that was left out returns with a higher ID of an earlier disk, the node compares its logs once more, and a possible loss may be listed needlessly.

**What failed.** At first a replica that compared again for a new ID counted as a disk that had just turned up, and a rival history then won over the one that was running. It now keeps its weight.

**A hole in that fix.** A voter that was down for all the time that the copy ran, which takes a `vouch disks`, has no record of it. That voter and the former folder then both have their proof, and go on as a majority.
On one machine this is closed: a node that starts frees the memory that it left for any other folder (`TestANodeThatMovesLeavesNoMemoryWithItsFormerFolder`, in `internal/system/shm`).

**On another machine** nothing can free that memory. In a cut, after a true `vouch disks` and a true `vouch region`, the two gave out an epoch and a `seq` again. They are, to the last byte, as after
a restart of two processes beside a dead machine, so they cannot know. But they need not: they now act in both cases as if writes had been lost (`noSuccessor` in `replica/absent.go`). They go on with no operator,
list a possible loss, and write only under an epoch bump. The earlier write goes to the ledger when its holder returns.

That is needless if one of the two stayed up and was current less than 6 s ago, as when one process restarts beside a dead machine. To make that a proof, a shard that does without a voter takes no write until each of its disks has had its ID for those 6 s (`TooNew`).
The directory does not wait, since its region would be taken over meanwhile.
`TestAFormerMachineDoesNotPassForCurrentWithAVoterThatMissedItsSuccessor` shows both rules, and `model/successors.pml` has them.
At first a new disk that failed again held back the two that had stayed up. The silent voter must now be another than the new one (`TestANewDiskThatFailsAgainHoldsNoWriteBack`).

**What is still open.** The 6 s are measured by the voter's own clock. An ordinary pause is safe (`TestAVoterThatWasPausedDoesNotCountItselfInTouch`). But if a hypervisor stops that clock for all the time that the node runs elsewhere,
the voter wakes and counts itself in touch. `TestAVoterWhoseClockStoppedDoesNotVouchForAFormerMachine` is expected to fail. Doing without the rule would close this, at the price of an alarm and an epoch bump for every restart beside a dead machine.
And since the directory does not wait, the rule proves nothing of what it records in those 6 s. To lose that, a node must be moved, vouched for and moved back within them; no test shows it.

**What that costs.** While one machine of a shard is missing, a restart of both other processes, or of one that takes over 6 s, counts as a power loss of the shard: an alarm, an epoch bump, and in a cut a `vouch region`.
They wait 3 s for the third and not one, so that nodes which are started together do not pay this. After `vouch disks` or `vouch-after`, writes begin no sooner than 6 s after a rebooted node has started. With 10 s, the audit found a region that had been vouched for too slow to go on. Reports have two new fields, `in_touch` and `new_for`.

**What the word must cover.** The former *process* must have stopped. If it still runs, and reaches the absent voter, those two are a majority that never stopped. The two that are vouched for see the same as if both were dead,
so no design can keep one pair from writing without stopping the other. The runbook and the command now say so.
