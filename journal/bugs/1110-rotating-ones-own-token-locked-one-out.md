# 1110. Rotating one's own token locked one out

**How it showed.** With no fault, `credential rotate` of the caller's own token ended it, failed with `unauthenticated`, and never printed the new one. `credential revoke` worked, and reported a failure.

**Cause.** A stream ended with its token, before the answer had left. The command dropped the new secret on any error.

**Fix.** An admin's stream lasts until the changes that it had taken are answered, and refuses all else meanwhile (`api/exchange_revoked.go`). The command prints a secret whose outcome is unknown, and still fails. `revoke` accepts one region's refusal of the caller if the other has seen it record the revocation.

**Cost.** The token is checked again for each answer to an admin's read on a stream.

**Test.** `TestAnAdminWhoEndsItsOwnTokenIsToldThatAndNothingElse`, `TestATokenIsShownUnlessItIsSureNotToBeInForce` and `TestARegionThatRefusesTheCallerCountsOnlyIfItHasRecordedTheRevocation`.

**Found by** an independent test of the clients, made by a model.
