# 758. No takeover worked after a drain that the witness missed

**How it showed.** East drained its directory while the witness was down, and West died. Each order began a term, but East took no lease.

**Cause.** A directory that has left the seats which the others know grants itself no lease. Only a vouch ended that.

**Fix.** So does a takeover, once the former machines are declared off (`leaveFormerSeats`). Without that word the order is refused.

**Test.** `TestRecoverTakesOverAfterADrainThatTheWitnessMissed`.

**Found by** an independent test of ownership, made by a model.
