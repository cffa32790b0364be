# 2420. An abandoned log left a gap in a current archive

**How it showed.** East was dead, and West's writes for it passed `--log-budget`. An archive that was a second behind got a gap, and lacked acknowledged versions.

**Cause.** The tick that first abandons a log trimmed it to its very end, with what no consumer had read yet.

**Fix.** From level 5 it trims the older half of what is owed, which is enough to have the peer re-seeded. Of the rest it keeps what the replay window can hold, as it already did of later entries.

**Cost.** A consumer that is behind by more than half of the outage's writes still gets resets, as `--log-budget` allows.

**Test.** `TestAConsumerThatIsOneWriteBehindOutlastsTheAbandoningOfALog`.

**Found by** a model, testing on real processes.
