# 91. A replica that had the record of a stand-in denied its shard a quorum

Still open, if the leader never kept that version of the record.

**How it showed.** A shard had a stand-in for a record. A node that had been down returned with that record, just as another died. The shard stopped until the dead one was started.

**Cause.** The returning replica refused every snapshot with the stand-in, so as not to lose the record. The leader needed a quorum to put the record in the stand-in's place, and had none without that replica.

**Fix.** The leader has its own damaged copy of the record in the bank that the re-seed kept, and repairs that from the returning replica, which takes no quorum. Its snapshot then has the record too. The sender now says so, and such a snapshot is taken (`Chunk.Carried`).

**Test.** `TestAReplicaThatHasTheRecordOfAStandInStillGivesItsShardAQuorum`, in `internal/core`.

**Cost.** A new field in a snapshot's chunks, and one more read for each stand-in that is sent.

**What is open.** If the kept bank never had that version of the record, the replica still refuses, since it has the last copy. `TestAReplicaWithARecordThatNoKeptBankHasStillGivesItsShardAQuorum` shows it, and is expected to fail.
The wait ends when the third node starts, on an empty disk if need be, and the record then comes back (`TestARecordThatNoKeptBankHasComesBackOnceTheThirdNodeStarts`).
