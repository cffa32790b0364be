# 1740. A refused write ended with an unknown outcome

**Fixed.** It gave no wrong answer, but a less useful one.

**How it showed.** In a known cut, a Go call with a deadline ended as `unavailable: no answer had come`, with an unknown outcome. Every attempt had been refused as `owner_unreachable` and `not_applied`, and the Python and TypeScript clients said so.

**Cause.** A waiting call was ended by the first sweep within 20 ms of its deadline, but sweeps are 25 ms apart. If none fell in that time, the caller's context ended first.

**Fix.** A sweep also ends the calls that the next one would be too late for.

**What remains.** A fenced node holds each attempt for half a second, so one is often under way at the deadline, and its outcome is then truly unknown. Giving up that much earlier would cost calls that the takeover was about to serve.

**Test.** `TestAWaitingCallEndsWithItsRefusalBeforeItsDeadline` in `client`.

**Found by** the scenarios of `test/clients`, on their first run.
