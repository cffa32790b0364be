# 2650. A replay gave a number that was given after a move

**How it showed.** East moved a tenant to West, came back on disks from before the move, and was vouched for in a cut. Both gave number 2, and East's order was then replayed with it. Seed 62501500316 gave the lead. It has a number on both sides of a move too, but another rule refused that replay, and the checker was wrong to fail it.

**Cause.** A replay was refused only if the tenant's own order had gone on under the write's epoch. But a move shifts no number, so that order may go on under the next.

**Fix.** The order counts up to its next change of epoch that is no move. The checker allows such a pair only if the item is refused for its number.

**Cost.** It needs level 5. Until then, such a replay is allowed as in 0.4.0.

**Test.** `TestAnOrderIsNotReplayedWithANumberThatWasGivenAfterAMove`.

**Found by** a model, by reading, from a seed's lead.
