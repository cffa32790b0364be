# 2200. A page understates its lag

**Open, and not traced.** The fault may be the product's or the checker's.

**How it showed.** A page of the change feed gave a lag that was too small, given a write that the consumer did not yet have. Nine seeds show it. A calendar was wrong or stepped in all but 92017401313.

**Test.** `TestAPageIsTrueToItsLagAmidMoves` and `TestAPageIsTrueToItsLagWithAWrongCalendar`, which are expected to fail.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
