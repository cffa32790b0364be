# 2355. A stall began the wait for a takeover again

**How it showed.** A stall of 1.3 s at the survivor began its wait of 3.9 s again. With a witness that stalled half of the time, no takeover came in 45 s.

**Cause.** Silence that falls while its judge sleeps proves nothing. Both judges therefore forgot all the silence before a sleep too.

**Fix.** Only the sleep is left out. After one, a judge listens for another 0.6 s, in case the other region has come back meanwhile. The waits on which safety rests are unchanged.

**Cost.** A region that comes back during such a stall has 0.6 s to be heard, where it had 2 s.

**Test.** `TestAStallOfTheSurvivorDoesNotBeginItsWaitAgain`, `TestAWitnessThatStallsHalfTheTimeStillVotes` and `TestAWitnessThatStallsHalfTheTimeHasNobodyTakenOverInACut`.

On real processes, West took writes 4.0 s after East's death with the witness stalling, and 5.3 s after with itself stalling. 0.4.0 took none in 45 s in either case.

A new leader of the survivor's directory still counts from its election.

**Found by** a model, testing on real processes.
