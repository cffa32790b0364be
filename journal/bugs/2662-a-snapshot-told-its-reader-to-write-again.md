# 2662. A snapshot told its reader to write again

**How it showed.** Seed 140501504606. A later page of a snapshot was `lost`, which tells a caller to make its write again. That write was the tenant's last as the snapshot began, and may be anybody's.

**Cause.** The fix of [2410](2410-a-list-reported-anothers-stranded-write.md) covered a replica's own verdict. A token that no replica knows is judged by an inquiry, which answers by another way.

**Fix.** An inquiry's `lost` is `trimmed` for such a page too.

**Cost.** None.

**Test.** `TestALaterPageOfASnapshotIsNeverLost`.

**Found by** the simulator. A model traced it.
