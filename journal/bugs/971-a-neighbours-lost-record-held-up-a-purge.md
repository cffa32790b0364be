# 971. A neighbour's lost record held up a purge

**How it showed.** One record was damaged on every replica. No later deletion in its shard was purged, and deleted documents stayed in six files.

**Cause.** No sweep took a segment that had a damaged value, so its dead bytes stayed, also past a day. Damaged files of the Raft log were likewise kept while the replica had any damage.

**Fix.** Once the values have been sought in vain, a purge or old age moves them to a new segment with their checksums and remains, as a snapshot does. They can still be repaired. A purge lets go of kept entries if all damage is written off.

**Cost.** A disk that gave wrong bytes only for a while loses that copy. A segment that the disk refuses to read, or whose page of the index is lost, still holds a purge up.

**Test.** `TestALostValueKeepsNothingDeletedOnTheDisk`, `TestANeighboursLostRecordHoldsUpNoPurge`.

**Found by** an independent test of the core, made by a model.
