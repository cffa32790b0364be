# 313. A witness on an old disk hides a successor

It was what was left of [bug 3](03-a-former-folder-passed-for-current.md).

**How it shows.** In a cut, East goes on at other machines, on a `former_machines_off` that is false: the processes have stopped, but the machines are up. It acknowledges writes, and is lost.
The witness returns on a disk from before that, and East starts on its former machines. They give out an epoch and a `seq` again. The lost writes' tokens say `lost`, but no possible loss is listed, and there is no alarm.

**Cause.** A long restart is not doubted if the witness has the directory's history as the present one (`witnessKnew` in `lease/keeper.go`). So the file is used to trust, and not only to refuse.

**Fix.** Only the boot of the witness that the lease record names can rule a successor out (`rulesOutSuccessor`). It has run since before the region went down.
To prove the file current, as a node proves its disk, would not do: a successor can go on by an operator's word while the witness is stopped.

**Cost.** A possible loss is listed, and the epochs rise, whenever a region is down for over 5 s and the witness restarts meanwhile, as when a whole cluster is stopped. No word is needed to serve.
`homeport local up` is spared that, since it knows that nothing ran while its cluster was down.

**The test** is `TestFormerMachinesDoNotPassForCurrentWithAWitnessOnAnOldDisk` in `test/stories/copies`.

**Found by** a second reading of bug 3's fix.
