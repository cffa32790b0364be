# 03. A former data folder passed for current

**The last fix.** [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). The witness keeps the directories' retired histories in a file. A directory that it finds retired begins a history, and so does every shard that has restarted under it. That replaced the witness's record of disks, and the suspicion of a loss beside a missing voter, which only a directory with no witness in reach still has. `TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasRestarted` passes, with a witness that has its folder.

**Where no witness can tell,** a long restart listed a possible loss, but raised no epoch, so an epoch and a `seq` were given out twice. The lease record now says that the region awaits an epoch bump (`lease/doubted_restart.go`).
Until the other region has agreed to that, the region takes no lease from anyone and concedes nothing. A witness hears of a history only once its restart is judged, or a second leader would be told that the witness knew it.
The tests are `TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasLostItsFile` and those of `doubted_restart_test.go`. It costs such a restart about 6 s, and in a cut the heal or a word.
At first a needless doubt, which had cost only an alarm, stopped a survivor: its restarted leader went by its calendar, though a voter had stayed up. And a word that came before the restart was judged had to be repeated.

**What is left** takes a false `former_machines_off`, as every form does, and is a limit of that word. Former machines that never stop see only a cut, so no wait of theirs can help.
A witness on an old copy of its file hid them until [bug 313](313-a-witness-on-an-old-disk-hid-a-successor.md) was fixed. The raise does not pass the generation of a dated takeover that only the successor knew: epochs then fall, and a possible loss is listed.
Those last two look exactly like a restart of every process, so to wait there would make that restart need an operator.

The rest of this page is what came before.

**How it showed.** A node ran on a copy of its folder, and it and one peer acknowledged a write. While that peer was down, the node was started on the original folder again. The shard went on without the write, and listed no loss.

**Cause.** The watermark in `/dev/shm` proves that a disk has all that ran *with that memory*. The one beside the original knew nothing of the copy, and no peer remembered it.

**Fix.** A disk that is not proved current takes a new ID, and IDs are ordered. Each node records the latest ID of each peer, durably, before it hears that peer, and passes its records on in heartbeats (`replica/disk_id.go`). A node that is told
of a later disk than its own loses its proof, takes a higher ID, and compares logs with every voter as any old disk does. The watermark also covers the file of records, so an older copy of that is noticed.

The new timing showed an older hole. A replica that had ruled a loss out, and then had to compare again because the best log had gone with its disk, did not report that loss. It does now (`conclude` in `replica/compare.go`, shown by `TestRandomLossesAreReported`).

**Test.** `TestAFormerFolderDoesNotPassForCurrent`, in `test/stories`.

**Cost.** Heartbeats are about 30 bytes longer for each peer. A node hears a peer that has rebooted only after one small file is synced, so not while its own disk hangs. `copies/NAME` has a new format, and the first start on an old one is like a reboot.
An ID starts from the calendar. If that has gone back, and a voter that was left out returns with a higher ID of an earlier disk, the node compares its logs once more, and a possible loss may be listed needlessly.

**What failed.** At first a replica that compared again for a new ID counted as a disk that had just turned up, and a rival history then won over the one that was running. It now keeps its weight.

**A hole in that fix.** A voter that was down for all the time that the copy ran, which takes a `vouch disks`, has no record of it. That voter and the former folder then both have their proof, and go on as a majority.
On one machine this is closed: a node that starts frees the memory that it left for any other folder (`TestANodeThatMovesLeavesNoMemoryWithItsFormerFolder`, in `internal/system/shm`).

**On another machine** nothing can free that memory. In a cut, after a true `vouch disks` and a true `vouch region`, the two gave out an epoch and a `seq` again. They are, to the last byte, as after
a restart of two processes beside a dead machine, so they cannot know. But they need not: they now act in both cases as if writes had been lost (`mayHaveHadSuccessor` in `replica/absent.go`). They go on with no operator,
list a possible loss, and write only under an epoch bump. The earlier write goes to the ledger when its holder returns.

The same goes if the third voter answers from a disk that is not proved, since only its own disk could have told of the move. So the rule is one: a replica that has just opened suspects a loss unless every other voter is proved.
`TestAFormerMachineDoesNotPassForCurrentWithAVoterThatMissedItsSuccessor` and `TestAnEmptyDiskDoesNotSpeakForAFormerMachine` show it.

At first there was a shortcut, for one process that restarts beside a dead machine. A voter that had been current less than 6 s ago ruled a move out, and a shard with a new disk took no write for so long.
That rested on the voter's own clock, which a hypervisor can stop (`TestAVoterWhoseClockStoppedDoesNotVouchForAFormerMachine`). And the directory did not wait those 6 s, so it proved nothing of what the directory recorded.
Asking the former machine's clock too would not do: a pause of their common host is a likely reason for the move. The shortcut is gone, for the shards and the directory alike, and no clock has a part in the proof.

**What that costs.** While one machine of a shard is missing, or is back on an unproved disk and has yet to catch up, a restart of another process counts as a power loss of the shard: an alarm, an epoch bump, and in a cut a `vouch region`.
With the link up it needs no operator (`TestARestartBesideADeadMachineNeedsNoOperator`). The process waits 3 s for the third and not one, so that nodes which are started together do not pay this.
In a cut it waits until the third returns or a word is given. With the link up, two processes that restart together pay it if one returns over 3 s after the other, although no machine has stopped ([bug 124](124-processes-that-return-apart-count-as-a-loss.md)). A survivor whose other region is dead then waits for an operator too.
One machine's failure, and restarts or reboots in turn on `/readyz`, cost nothing (`TestRestartsInTurnOnReadinessCostNothing`). Writes no longer wait 6 s after `vouch disks`.

**Two former machines.** Two voters can both be moved, be vouched for in a cut while the third is down, write, and both be started on their former machines, which have not rebooted. All three disks are then proved, and none knows of the write.
But those writes needed the witness's lease. So every node tells the witness its disk's ID, and a process that starts asks what the witness has (`replica/witnessed.go`). If that is a later disk of which no peer has told, its replicas go on, but list a possible loss and raise their epochs.
The tests are `TestTwoFormerMachinesDoNotPassForCurrent` and the two after it. At first the witness's word took the proof away, as a peer's does. One former machine beside a dead one then needed an operator.

At first the node then had the witness forget the later disk, and kept its own lower ID. An independent tester of that fix wrote on the former machines, and went to the later ones again. Those passed for successors, and the write was lost with no alarm.
The node now takes an ID above the later disk's, once all its replicas have listed their loss, and keeps its proof (`TestTwoMachinesThatWereLeftForFormerOnesDoNotPassForCurrent`). To take it sooner would lose the alarm if the process ended in between.

That left a gap. One shard could write while another had no quorum to list its loss, and the later machines then still passed for current.
So the node at once gives the witness, and nobody else, an ID above both disks'. A start of either is then disputed, so no alarm is lost, and peers can still outdate the node. The tests are
`TestTwoMachinesThatWereLeftForFormerOnesDoNotPassForCurrentThoughOtherShardsWereDown` and `TestTwoFormerMachinesThatRestartBeforeTheyListALossStillListIt`. A later machine lists a possible loss even if the former one only started, and wrote nothing.

A proved replica waits up to 1 s for that answer, so a restart takes a round trip to the witness longer, or a second if the witness is dead. Each node sends it a few bytes every 2 s.
A false witness can cause a needless possible loss at a start, and so can a second founding under the same names.

**What that left open.** If the answer comes later than 1 s, the shard may use a `seq` again until it does, and lists the loss only then. And there may be no witness, or it may have restarted since, or the region may be a survivor that it could not hear.
Every process is then, to the last byte, as after a restart of the three, and the other region heard nothing in the cut.
The only way to tell the operator in every case would be to list a loss at every such restart, and in a cut to wait for a word.
We did not do that: the watermark exists to spare just that alarm, which would soon be cleared unread. `TestTwoFormerMachinesDoNotPassForCurrentOnceTheWitnessHasRestarted` was expected to fail. Rebooting a former machine before its node runs there again avoids it.

Neither waiting nor refusing would do instead. No wait brings news, since only the later disks have any, and they may be gone. To refuse the later machines' writes until someone else had recorded them
would leave a region with no end to its wait, if the third voter and the other region were dead for good. And the alarm would break promise D14 at every restart of a whole region with no witness, or together with its witness.
A restarted witness could get its records back from the other region, if it had passed them on. That would close only some cases, and was not tried.

**What the word must cover.** The former *process* must have stopped. If it still runs, and reaches the absent voter, those two are a majority that never stopped. The two that are vouched for see the same as if both were dead,
so no design can keep one pair from writing without stopping the other. The runbook and the command now say so.

**Found by** an independent review of `cd3f5b49`.
