# 750. An estimate refused deletes

**How it showed.** Deletes got `disk_full` while a compaction was freeing their room.

**Cause.** A leader took a follower's estimate for a measurement. That counts what a compaction has written, and not what it frees.

**Fix.** Each node says whether its measurement leaves deletes no room, not counting what compactions have just written. Only that refuses a delete; an estimate makes it wait.

**Cost.** On a disk that is truly full, a delete may be `overloaded` until compactions stop.

**Test.** `TestOnlyAMeasurementExhaustsTheRoomForDeletes`, `TestAMeasurementInsideACompactionExhaustsNothing`. `TestDeletesEmptyAFullDisk` failed on this only now and then.

**Found by** a study of CI's failures, made by a model.
