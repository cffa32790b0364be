# 169. An ordered takeover did not happen

**How it showed.** Still open. In seed 53000341 of `24f85233`, after rival takeovers, a false `confirm_down`, wrong calendars and lost disks, a takeover did not happen within 90 s: no node had outwaited the old lease. The run ended before its history was judged.

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** `TestAnOrderedTakeoverHappensAfterRivalsAndLostDisks`, in `test/simulation`, is expected to fail.

**Cost.** None yet.

**Found by** the simulator's random runs.
