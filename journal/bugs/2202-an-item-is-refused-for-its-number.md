# 2202. An item is refused for a number that is its own

**Open, and not traced.** The fault may be the product's or the checker's.

**How it showed.** In seed 92001400271, after rival takeovers and a lost disk, an item could not be replayed for its number, though nothing else could have that number.

**Test.** `TestAnItemKeepsANumberThatNothingElseHas`, which is expected to fail.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
