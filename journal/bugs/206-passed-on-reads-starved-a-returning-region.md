# 206. Reads that were passed on starved a returning region

**How it showed.** A link of 6 Mbit/s carried 600 writes and 450 reads a second with room to spare. East was killed for 12 s. Once it was back its lag grew by a second a second, until the load was stopped.
Meanwhile all of West's writes were in one region only.

**Cause.** A region that is catching up passes its reads on. Their answers filled the link, on up to eighteen connections, and the backlog had one. It got less than West wrote, so East stayed behind, and so the reads kept crossing.
On the crowded link entries were also lost, and sent again, so that some inboxes did not move for half a minute.

**Fix.** A leader whose backlog has not shrunk in 5 s, for most of which it heard the other region and had nothing to apply, marks its shard as outrun (`mirror/outrun.go`). The other replicas learn that with the lag probes.
Until the shard has caught up, their nodes pass on no reads, once they have been doing so for 5 s (`AdmitRemoteRead`). A read that is not passed on goes the way that it does when too many are out, so no answer is of a new kind.
On an ample link the backlog waits at the receiver, and nothing changes.

**Failed attempts.** The first fix let each node pass on 600 more gets, and then 8 gets or one page a second. A second tester read documents of 40 KB, or pages of 200 KB: that ration filled the link by itself, and East never caught up.
A ration of bytes would not do either, since the size of an answer that comes too late is not known.

**Test.** `TestReadsThatArePassedOnDoNotKeepARegionFromCatchingUp` in `internal/core`, with small documents and with large. On real processes East now serves fully about 20 s after its start, under the same load.

**Cost.** On such a link reads in the returning region get its older records, or `not_caught_up`, until it has caught up. So they do if its backlog is held up by something else, such as a full disk or a link that loses large packets.
Clients that cross the same link by themselves are not held back, nor are reads during a re-seed or after a mere cut.

**Found by** an independent tester of the core, on real processes.
