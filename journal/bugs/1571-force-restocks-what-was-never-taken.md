# 1571. Force restocks what was never taken

**Open.** It gives a wrong answer.

**How it showed.** East reserved the last crate, added a note and cancelled, each under the ETag before. West sold the crate. Force refused the reservation but made the other two, and the stock became 1 in place of 0.

**Cause, by reading.** That of [1570](1570-a-forced-write-meets-the-next-guard.md), which has the likely fix and what to do until then. The forced note's ETag meets the cancellation's guard, though the reservation beneath it was never made.

**Test.** `TestForceRestocksNothingWhoseReservationItRefused`, which is expected to fail.

**Found by** a tester, which was a model.
