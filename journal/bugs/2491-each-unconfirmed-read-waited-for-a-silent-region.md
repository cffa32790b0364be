# 2491. Each unconfirmed read waited for a silent region

**How it showed.** While the local region had no lease and the other was silent, each read of a Python or TypeScript client would take 8 s, even with `accept_unconfirmed`.

**Cause.** Each asked the other region for a better answer three times, whatever the client knew of it.

**Fix.** A region that is avoided for its silence is asked by one call in 5 s.

**Cost.** Reads may be unconfirmed for up to 5 s after that region is back.

**Test.** `TestAnUnconfirmedReadDoesNotWaitForARegionThatWasJustSilent`, in `test/clients`.

**Found by** a model, by reading.
