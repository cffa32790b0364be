# 178. A frozen gateway made writes that had been given up

**How it showed.** A gateway held writes through a takeover, and was frozen. Their callers hung up, and newer writes were acknowledged. It woke 6 s later and sent some of the old ones, which overwrote those.

**Cause.** Only a request that was admitted after a freeze waited to see whether its caller had gone. For one that was already held, the next attempt raced the news of the hang-up.

**Fix.** No attempt at a change starts if the gateway has been frozen since it admitted the request (`Call.Lapsed` in `client`). That is asked after the attempt's expiry has been timed, so a freeze at any later point leaves it expired.

**Test.** `TestAWriteThatAGatewayHoldsLapsesInAFreeze` in `internal/node/api`, and `TestNoAttemptStartsOnceACallHasLapsed` in `client`.

**Cost.** A write that a gateway holds or has to repeat is `unavailable` after a freeze of a second, even if its caller still waits.

**Found by** an independent tester of the clients, on real processes.
