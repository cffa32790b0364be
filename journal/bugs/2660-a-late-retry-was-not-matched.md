# 2660. A retry late in its hour was not matched

**How it showed.** After a cut of 44 minutes and a takeover, a client repeated a keyed add 55 minutes later. When East came back after two hours, the item was open with no conflict, and a bulk replay made the add again.

**Cause.** A survivor holds the present generation of keys and the next four. But a cut may have closed the present one, and the next then ends when that one would have. So the hold covered as little as 46.5 minutes.

**Fix.** It holds one more in that case.

**Cost.** It needs level 5. A quarter of an hour more of keys stay until the rejoin.

**Test.** `TestARetryLateInItsHourIsMatchedAfterALongCut`.

**Found by** a model, testing on real processes.
