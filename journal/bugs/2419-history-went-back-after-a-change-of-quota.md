# 2419. A history went back after a change of quota

**How it showed.** A busy tenant's quota was changed during a full copy. `homeport history` went back to an older version, repeated the later ones, and warned that the tenant had been replaced.

**Cause.** As in [2326](2326-the-archive-said-more-than-it-had.md): only a generation's first event could be old news.

**Fix.** Any event may be, until the generation's copy is whole and it has passed the one before.

**Cost.** None.

**Test.** `TestAHistoryTellsNothingTwiceWhereCopiesOverlap`.

**Found by** a model, testing on real processes.
