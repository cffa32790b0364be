# 2201. An item has another conflict in each region

**Open, and not traced.** The fault may be the product's or the checker's.

**How it showed.** In seed 10083018402476 one open item's `conflict` was `written` in East and `key` in West. All else of it was equal.

**Test.** `TestBothRegionsGiveAnItemOneConflict`, which is expected to fail.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
