# 755. Catching up doubled the memory budget

**How it showed.** A follower that had missed one commit of four adds in each of 48 shards took twice its budget as it caught up.

**Cause.** A job reserved memory by the size of its entries, which was 100 bytes, so all shards began at once.

**Fix.** An entry that may need 1 MiB or more follows a notice in the log. Its job reserves that much, and so takes turns with other large ones. Replays give notice too.

**Cost.** One small entry for each such entry. The notice is an upper bound, so the jobs of a tenant with one large document may wait needlessly.

**Tests.** `TestAFollowerThatCatchesUpReservesWhatItsEntriesGiveNoticeOf` and `TestAReplayAmongLargeRecordsFollowsANotice`.

**Found by** an independent test of the store, made by a model.
