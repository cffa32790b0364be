# 206. Reads that were passed on starved a returning region

**How it showed.** A link of 6 Mbit/s carried 600 writes and 450 reads a second with room to spare. East was killed for 12 s. Once it was back its lag grew by a second a second, until the load was stopped.
Meanwhile all of West's writes were in one region only.

**Cause.** A region that is catching up passes its reads on. Their answers filled the link, on up to eighteen connections, and the backlog had one. It got less than West wrote, so East stayed behind, and so the reads kept crossing.
On the crowded link entries were also lost, and sent again, so that some inboxes did not move for half a minute.

**Fix.** A leader whose backlog has not shrunk in 5 s, for most of which it heard the other region and had nothing to apply, marks its shard as outrun (`mirror/outrun.go`). The other replicas learn that with the lag probes.
Until the shard's lag has been normal for 5 s, their nodes pass on no reads, once they have been doing so for 5 s (`AdmitRemoteRead`). A read that is not passed on goes the way that it does when too many are out, so no answer is of a new kind.
On an ample link the backlog usually waits at the receiver, as it does for a full disk, and nothing changes. Nor does a node hold reads back while the backlog stands still and every read is answered in time, as when the link loses the entries. A trial counts only the shards whose peers were heard when it began, so the backlog that a heal reveals does not pass for growth.

**Failed attempts.** The first fix let each node pass on 600 more gets, and then 8 gets or one page a second. A second tester read documents of 40 KB, or pages of 200 KB: that ration filled the link by itself, and East never caught up.
A ration of bytes would not do either, since the size of an answer that comes too late is not known.
The second fix held only while the region was catching up. But a read with a token is passed on whenever the lag is longer than its wait. With 30 such reads of 40 KB a second, East relapsed as soon as its lag was under 2 s,
and after a cut it never gained at all. So the rule now goes by lag alone, and outlasts it. Lag alone also stopped reads on an ample link that lost the entries, which an older test caught.

**Test.** `TestReadsThatArePassedOnDoNotKeepARegionFromCatchingUp` in `test/stories`, with small documents and with large. On real processes East now serves fully about 20 s after its start, under the same load.
`TestReadsWithTokensDoNotKeepARegionBehind` has tokens, after a kill and after a cut: on real processes East's lag is back at 0.1 s 25 to 40 s after either. `TestReadsArePassedOnWhileTheyDoNotHoldUpTheBacklog` has the cases in which nothing may change.

**Cost.** On such a link reads in the region that is behind get its older records, or `not_caught_up`, until it has caught up. So they do if writes are too much for the link by themselves, or if the link loses the entries and a read also goes unanswered.
It can also happen on an ample link, since a trial counts entries and not bytes. A tester healed a cut behind 200 to 300 documents of 900 KB while small writes went on, and reads with tokens got `not_caught_up` for about 10 s where they used to be answered.
Clients that cross the same link by themselves are not held back, nor are reads during a re-seed.

**Found by** an independent tester of the core, on real processes.
