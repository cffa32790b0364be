# 1336. A removal failed at a node that had just died

**How it showed.** In one run of CI, `TestEveryFounderIsExchangedForANewMachine` got "cannot be reached: EOF" for a `remove`, just after it had wiped the founder before. No data was at risk.

**Cause.** The client sends such a request to any node, and had not yet read the end of its connection to the wiped one. It then took the outcome for unknown, and gave up, because it classed a change of members with moves and failovers, which are not safe to repeat.

**Fix.** `add`, `drain` and `remove` name a state, so they are repeated as changes of credentials are. The call still ends only once the lost attempt has expired, so that cannot overtake the operator's next order.
If the lost attempt of a `remove` did take effect, the repeat answers `not_found` with an unknown outcome.

**What we did not do.** A ping before each order would narrow the window, but an answer that was already in the socket would pass for the ping's.

**Test.** `TestAChangeOfMembersGoesAroundANodeThatHasJustDied` failed before. We traced the failure in CI by reading, and did not see it again on real processes.
