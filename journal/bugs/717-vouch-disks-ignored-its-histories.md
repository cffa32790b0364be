# 717. `vouch disks` ignored its histories

**How it showed.** A word for a made-up history let every group go on without its voter.

**Cause.** The replicas were told only that a word had come, and the wait `voters_missing` named no history.

**Fix.** Each group lists that wait with its history, and goes on only if the word covers it (`Group.Vouched`). An empty replica goes by the histories of the others. A word that covers nothing is `conflict`.

**Test.** `TestAWordForDisksHoldsOnlyForItsHistories`.

**Found by** a review of the code, made by a model.
