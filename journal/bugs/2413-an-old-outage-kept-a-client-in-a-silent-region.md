# 2413. An old outage kept a client in a silent region

**How it showed.** A Python or TypeScript client in East had lived through an outage of West. When East later fell silent, every call of under 8 s failed, though West had taken over.

**Cause.** Only the local region was ever probed, so West stayed marked as avoided. With both marked, a call began in East, and left only after three silences of its own.

**Fix.** Either region is due for one call 5 s after it last failed. While the local one is avoided, that call goes to the other at once.

**A wrong first fix.** A call claimed the probe before its pause, and then ran out of time. Calls of 1 s so used up every probe, and the new test failed. The claim comes after the pause.

**Cost.** While both regions fail, one call in 5 s begins in the far one.

**Test.** `TestAnOldOutageOfTheOtherRegionIsNoReasonToStayInASilentOne`, in `test/clients`.

**Found by** a model, testing on real processes.
