# 2701. A lost value hid an odd replica

**How it showed.** [1210](1210-a-failed-scan-counted-as-agreement.md) left that an odd replica is silent, and not rebuilt, while a value is lost everywhere. The test for that found worse: if its running checksum was the others', it went on answering.

**Cause.** Three of the four judges of a comparison looked only at scans that had met no damage. The fourth already took two scans that had left out the same values for comparable.

**Fix.** All four ask one function, `keysBeside`. The odd replica falls silent and is rebuilt, and the snapshot carries the lost value as lost. Each replica judges only itself, by fields that 0.4.0 sends too, so this needs no level.

**Undos are still not compared.** Replicas store them at different times, so only the running checksum could take them. It would then depend on one replica's damage, since an undo copies what a write replaces, and that would silence sound replicas.
No answer reads an undo before a rejoin uses it. The records that it then sets, and the item that it fills, are in the running checksum. So a wrong undo is found at the entry that uses it, as any other misapplied entry is, and it takes another bug to make one.

**Cost.** None.

**Test.** `TestAReplicaThatDiffersIsFoundThoughAValueIsLost`. Its state machine now sums up a damaged value by its key alone, as a shard does.

**Found by** a model, by reading.
