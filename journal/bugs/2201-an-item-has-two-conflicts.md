# 2201. An item has another conflict in each region

**How it showed.** In seed 10083018402476 one open item's `conflict` was `written` in East and `key` in West. All else of it was equal.

**Cause.** It is [1480](1480-a-conflict-differs-while-a-key-expires.md), whose fix begins at level 4. At level 3 an expired key refuses a replay until its record is dropped, and each region drops that in its own time.

**First fix.** A listing gave any other conflict before that of an expired key. An item with no other still said `key` in one region only, since what a replay does at level 3 cannot change.

**Fix.** A listing and a rehearsal ignore an expired key at every level. If the owner still has its record, the leader proposes no replay of that item, and answers `unavailable`. A bulk replay waits there.

**Cost.** That wait lasts up to 16 minutes, or until the upgrade is finished. Force does not wait.

**Tests.** `shard/expired_key_test.go`.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
