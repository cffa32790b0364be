# 711. `vouch-after` hid a loss

**How it showed.** With that setting, all of East's machines returned on snapshots. Acknowledged writes were gone, and no loss was listed.

**Cause.** A Restart that the standing word covered listed none if every voter had answered. Nor was a lapse of the lease doubted. The simulator turned the setting off before it restored disks.

**Fix.** The word still ends the wait, but each of those lists a possible loss. A Restart that 0.2.0 wrote applies as it did there. The simulator has its fault back.

**Cost.** A harmless power loss raises `possible_loss` under that setting too. If it hits both regions, repeats under earlier idempotency keys are refused until they expire.

**Test.** `TestAFalseStandingWordUndoesNothingThatBothRegionsHad`. `TestAStandingWordCoversAShardsPowerLoss` demanded the silence, and now demands the listing.

**Found by** the project's own tests.
