# 2661. A late disk filed a retried write as missing

**How it showed.** East acknowledged a keyed add and lost its disks, and the client repeated it at once. One disk turned up 90 minutes later. Its write was filed as any other, and force made the add again.

**Cause.** Only the retry's idempotency record shows that it was made, and a survivor holds those only until the rejoin.

**Fix.** A keyed write that is rescued an hour or more after its date has `may_be_in_force`, so its add is never replayed. One whose retry is still known is closed as before.

Holding the keys until the loss is cleared would keep more adds replayable. But a disk may return after that too, or after a restart that held nothing, so this rule would still be needed.

**Cost.** It needs level 5. An operator must judge each such add, and make it by a commit that resolves the item.

**What is left.** It goes by two calendars. If the one that dated the write was ahead by about the time that the disk was away, the item lacks the mark.

**Test.** `TestAnAddThatADiskHandsOverAfterItsRetrysKeyIsNotMadeAgain`.

**Found by** a model, testing on real processes.
