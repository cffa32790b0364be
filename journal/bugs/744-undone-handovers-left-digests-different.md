# 744. Undone handovers left the digests different

**How it showed.** A rejoin undid more than 16 handovers of one tenant. Its history was then shorter in one region.

**Cause.** Each handover pushed an old epoch out, and the fix of 220 had room for 16.

**Fix.** A region trims a history only for the other region's handovers, which it never undoes.

A history that an earlier release has already shortened is mended (`shard/short_histories.go`). It has fewer than 32 epochs, and does not begin with a creation. The leader of a shard that has had entries stranded
searches for those, and asks its peer shard for them. A command then adds the epochs before the first that both have. That needs no entry in the log, since the other region changes nothing and no takeover undoes an old epoch.

**Cost.** About 25 bytes for each epoch bump since the other region last handed the tenant over. Each leader of such a shard reads its histories once, 128 at a time and off the loop.

**Tests.** The story `bumps` in `shard/kind_test.go`, which now undoes 96, `TestAHistoryThatAnEarlierReleaseShortenedIsMended` and `TestAShortHistoryTakesNoEpochsOfANamesake`.

**Found by** the project, which had admitted it.
