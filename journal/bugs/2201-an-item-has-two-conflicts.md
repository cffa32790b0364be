# 2201. An item has another conflict in each region

**How it showed.** In seed 10083018402476 one open item's `conflict` was `written` in East and `key` in West. All else of it was equal.

**Cause.** It is [1480](1480-a-conflict-differs-while-a-key-expires.md), whose fix begins at level 4. At level 3 an expired key refuses a replay until its record is dropped, and each region drops that in its own time.

**Fix.** At that level a listing gives any other conflict before that of an expired key.

**Still open.** An item with no other conflict says `key` in the region that has the record, and nothing in the other, for up to 15.5 minutes. Each is true of its own region. To call it clean in both would be false
while the owner has the record, and what a replay does at level 3 cannot change. A leader could turn a replay by id into a forced one, but not a step of a bulk replay.

**Tests.** `TestAnExpiredKeyHidesNoOtherConflictAtTheOldestLevel`, and `TestAnExpiredKeyIsNoConflictInEitherRegionAtTheOldestLevel`, which is expected to fail.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
