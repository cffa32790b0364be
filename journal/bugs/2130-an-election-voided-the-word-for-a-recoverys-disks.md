# 2130. An election voided the word for a recovery's disks

**How it showed.** After `homeport recover`, repeats of earlier idempotency keys are refused until they expire, or until both regions are vouched for. If the disks stalled in between, `vouch region`
succeeded and changed nothing, so the repeats were refused for the whole hour. No answer was wrong.

**Cause.** The word counts only if the shard has not restarted since the recovery, and that was judged by its incarnation. But a leader that may replace another's entries begins an incarnation too.

**Wrong guess.** That `recover` had given a needless word during the stall. The two words in the log were 30 ms apart, and it pauses 3 s between steps: they were the test's own.

**Fix.** Each replica remembers that it saw the recovery's incarnation, and forgets that if the history changes or the shard waits again (`followRecovery`). Nothing new is stored, so this holds at every feature level.
A replica that has restarted since such an election could not tell, and left the keys refused while it led. From level 5 the shard's state records which incarnation has come from the recovery's by elections alone.

**Test.** `TestAStallAfterARecoveryDoesNotVoidTheWordForItsDisks`.

**Found by** one failure of `TestWhatEarlierReleasesStoredOpensWhole/0.3.0/worn,_rebooted`.
