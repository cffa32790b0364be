# 1001. Backlogs crawled on full disks

**How it showed.** After a cut that had filled both regions' disks, the backlogs drained at about two entries a second. A few more bytes in the store's index were enough to bring that on.

**Cause.** A region frees a backlog of large overwrites only once all of it has arrived ([room for the heal](../decisions/room-for-the-heal.md)). The streams shared the little room by chance, so none came to its end.
One that lacked four entries could accept none, because the batches that others held had reserved all the room.

**Fix.** A stream that waits for room accepts no further batch. While room is short, it goes to the node's shortest backlog (`mirror/room.go`).

**Cost.** On such disks a long backlog waits for the shorter ones.

**Test.** `TestAHealStopsNoWritesThoughTheCutFilledTheDisks`.

**Found by** that test of the project's, made by a model.
