# 91. A replica that had the record of a stand-in denied its shard a quorum

**How it showed.** A shard had a stand-in for a record. A node that had been down returned with that record, just as another died. The shard stopped until the dead one was started.

**Cause.** The returning replica refused every snapshot with the stand-in, so as not to lose the record. The leader needed a quorum to put the record in the stand-in's place, and had none without that replica.

**Fix.** The replica takes the snapshot, and keeps its record beside the state, under the record's checksum (`replica/lastcopies.go`). That is written in the same step as the snapshot. The leader's next search finds it there,
and it goes with the first checkpoint that has no stand-ins. It keeps nothing if the snapshot has the record in the bank that the re-seed kept (`Chunk.Carried`). That was our first fix, and was not enough when that bank had another version.

The replica still refuses the snapshot while its disk will not read the place where the record would be, or if it has no room for the snapshot beside its keys.

**Tests.** `TestAReplicaThatHasTheRecordOfAStandInStillGivesItsShardAQuorum`, `TestAReplicaWithARecordThatNoKeptBankHasStillGivesItsShardAQuorum`, `TestTheLastCopyOfARecordOutlivesASnapshotAndARestart` and `TestARecordThatNoKeptBankHasComesBackOnceTheThirdNodeStarts`, in `test/stories`.

**Cost.** A new field in a snapshot's chunks, one more read for each stand-in that is sent, and a new kind of key in a replica's store.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
