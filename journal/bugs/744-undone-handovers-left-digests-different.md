# 744. Undone handovers left the digests different

**Open for the tables that an earlier release has left different.** `TestAHistoryThatAnEarlierReleaseShortenedIsMended` is marked. No fix was tried: it needs an entry by which one region sends the other those rows.

**How it showed.** A rejoin undid more than 16 handovers of one tenant. Its history was then shorter in one region.

**Cause.** Each handover pushed an old epoch out, and the fix of 220 had room for 16.

**Fix.** A region trims a history only for the other region's handovers, which it never undoes.

**Cost.** About 25 bytes for each epoch bump since the other region last handed the tenant over. Tables that an earlier release has already left different (220, 221) stay so until a re-seed, and the digest rightly says that.

**Test.** The story `bumps` in `shard/kind_test.go`, which now undoes 96.

**Found by** the project, which had admitted it.
