# 313. A witness on an old disk hides a successor

**Open.** It is what is left of [bug 3](03-a-former-folder-passed-for-current.md).

**How it shows.** In a cut, East goes on at other machines, on a `former_machines_off` that is false: the processes have stopped, but the machines are up. It acknowledges writes, and is lost.
The witness returns on a disk from before that, and East starts on its former machines. They give out an epoch and a `seq` again. The lost writes' tokens say `lost`, but no possible loss is listed, and there is no alarm.

**Cause.** A long restart is not doubted if the witness has the directory's history as the present one (`witnessKnew` in `lease/keeper.go`). So the file is used to trust, and not only to refuse.

**Why it is a bug,** though it takes a false word. The operator must be told whenever that may have cost writes, and could be: by believing only a witness that has run since before the region went down.
That would list a possible loss, and raise the epochs, whenever a region's processes and the witness are down together for over 5 s.

**The test** is `TestFormerMachinesDoNotPassForCurrentWithAWitnessOnAnOldDisk` in `test/stories/copies`.

**Found by** a second reading of bug 3's fix.
