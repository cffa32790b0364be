# 1212. A lost entry holds up a drain

**Open.**

**How it showed.** Seed 151671100041 did not settle, since a node still had a replica of a shard that had moved away. Damage had destroyed every copy of some documents in a log. Their records had been overwritten since. No check found a loss or a wrong answer.

**Cause.** A replica that has moved away stays for as long as its leader lacks any value (`lacksValues` in `replica/stand_ins.go`), since its own copy or its remains may help. That holds even after it has been asked in vain.

**What ends it.** The log is trimmed past the entry, by default after five minutes. `damage_unrepaired` names the entry until then.

**Rejected.** To let the replica go once it has been asked in vain. Its remains and a disk that returns later might still make the value whole, so that would risk a loss to end a wait.

**Tests.** `TestADrainDoesNotWaitForALostEntry`, marked, and `TestADrainEndsOnceALostEntryIsTrimmed`.

**Found by** the simulator, with a random seed.
