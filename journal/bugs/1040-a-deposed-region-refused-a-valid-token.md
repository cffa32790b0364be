# 1040. A deposed region refused a valid token

**How it showed.** East was isolated and taken over, but ran on. A credential was then made in West. East's nodes
answered it with 401. So did East's gateway, though it served older tokens through West, and a Go client that had both
regions failed its first calls.

**Cause.** A region renews a credential lease that is still running, whether or not it has its own lease. Its nodes
then took any secret that they did not know for a bad one. No caller retries a 401.

**Fix.** A region without its lease calls a secret bad only if it knows that it was revoked. To any other that it lacks
it answers `unavailable`, so clients and gateways go on to the survivor. If that refuses the token too, its 401 stands.

**Rejected.** To take every 401 to the other region would leave HTTP callers of East with the wrong answer. In a cut
it would also carry a secret that East has revoked to West, which still honours it.

**Cost.** While a region has no lease, its nodes answer a mistyped token with 503. So does a gateway, after 10 s, until
it has served a token that its own region knows.

**What stands.** In a cut in which both regions keep their leases, each judges by its own list. A credential that is
made then is `provisional`, and the other region refuses it until the heal.

**Tests.** `TestARegionWithoutItsLeaseCallsOnlyARevokedSecretBad` and
`TestTheSurvivorsRefusalOfATokenStandsIfTheDeposedRegionCannotJudgeIt`.

**Found by** an independent test of the clients, made by a model.
