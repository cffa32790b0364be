# 2524. A replayed restore misses the writes that were replayed with it

**How it shows.** A keyed write and the restore that undoes it are made in one cut, so the command fails. Both are stranded, and an operator replays both. The write is gone, and its repeat is confirmed for as long as its key lasts.

**Cause.** The restore names seqs of the stranded branch. A replay gets a new epoch and seq, and its idempotency record has only those.

**Fix.** The ledger lists its items by key for good, and each says which write made it again. So a repeat whose write is of a later epoch than a restore's run also looks for an item of that run (`rules/restores.go`). This is within level 5.

**Not chosen.** Refusing every write up to the replay also refuses the survivor's, which is [2523](2523-a-replayed-restore-disowned-the-survivors-writes.md). Making a restore's writes `safe` would stop every restore in a cut, and a survivor's can still be stranded by force. Keeping them from the ledger would lose acknowledged writes.

**Cost.** One lookup in a Bloom filter for such a repeat. If only the write is replayed after a restore that went on at the survivor, its repeat is refused as `unknown`, though it is in force.

**Test.** `TestAReplayedRestoreNamesTheWritesThatWereReplayedWithIt`.

**Found by** a model, by reading.
