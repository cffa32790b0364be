# 103. Replicas that had lost adjacent pages were not merged

**How it showed.** Two replicas had each lost a page of the index, and the third had nothing. Every key was sound on one of the two, yet the merge gave up if the pages were neighbours. In a cut the shard stayed stopped.

**The cause.** A donor took over just after the last key that was copied. After the last key of the first page, that point still lies in the page that one replica has lost, and the other's next key is in the page that it has lost.

**The fix.** A piece says where its lost page begins. Once every donor has failed, they go on from there, since one of them has seen that no key lies between (`replica/merge.go`).
Replicas cut their logs into different runs, so within a log the next run must also follow the last without a gap (`shard.Adjoins`). Otherwise the merge gives up as before.

**The tests** are `TestReplicasMergeIndexesThatAreDamagedInAdjacentPages` and `TestARunAdjoinsAnotherReplicasOnlyIfNoItemLiesBetween`.

**What it cost.** A new field in a piece.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
