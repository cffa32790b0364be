# 2577. A restore's stranded skip gave a number twice

**How it showed.** A cut began just as a restore skipped a tenant's numbers. A client took one in the cut. The restore, or a replay, then made the same skip at the survivor, which gave that number again.

**Cause.** The skip set the shift to the number that was asked for, which swallowed what the takeover had added.

**Fix.** From level 5 the skip adds the worth of the tenant's takeovers and moves (`numbering.RestoredShift`). Two branches never share an epoch, so their skips differ.

**What is left.** Until the upgrade is finished, it takes stopping the tenant's writers, as the manual says.

**Cost.** Five million more numbers are skipped for each epoch that the tenant has had.

**Test.** `TestAStrandedSkipThatIsMadeAgainGivesNoNumberTwice`.

**Found by** a model, testing on real processes.
