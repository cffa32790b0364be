# 127. A ruined replica filed writes that were in force

Seed 1091007086 of the simulator ruins one node's log and store several times in four seconds. Its replica is then erased. Writes that the shard had all along reached the ledger with `outcome_unknown` and `may_be_in_force`,
though no loss was listed that could have taken them. Nothing was lost, but an operator was asked to judge writes that needed no judging.

The damage had taken the replica's state and its summary, so it could not name the incarnation of any entry, and set them all aside. The leader recognises such a write by its records, unless they have been overwritten.
For whole entries it also looks for the same request at that offset of its own log ([bug 13](13-a-returning-replica-was-erased-with-its-unsent-writes.md)). But one item was made up from a record whose entry was damaged, and so had no request.

The leader now leaves such an item out if its log has, at that offset, a write of the same tenant, epoch and `seq` that puts the same document (`logsWrite` in `shard/rescue.go`).
The test is `TestARecordWithNoIncarnationIsNotFiledIfTheLogHasItsWriteThere`, and the seed is kept. It cost nothing.

If the leader has trimmed that offset and the record has been overwritten, nothing can tell, and the item is still filed with `may_be_in_force`.

**Found by** the simulator's random runs.
