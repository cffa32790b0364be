# 2524. A replayed restore misses the writes that were replayed with it

**Open.**

**How it shows.** A keyed write and the restore that undoes it are made in one cut, so the command fails. Both are stranded, and an operator replays both. The write is gone, and its repeat is confirmed for as long as its key lasts.

**Cause.** The restore names seqs of the stranded branch. A replay gets a new epoch and seq, and its idempotency record has only those.

**What was weighed.** Refusing every write up to the replay also refuses the survivor's, which is [2523](2523-a-replayed-restore-disowned-the-survivors-writes.md). A fix needs a replay's first place in its idempotency record.

**Test.** `TestAReplayedRestoreNamesTheWritesThatWereReplayedWithIt` is marked.

**Found by** a model, by reading.
