# 159. The status passed over a node that was back

**How it showed.** In a cut, two of three nodes died and one was started again. The status of the node that had stayed up lacked the alarm that names the missing one, and advised only a vouch.

**Cause.** That node led the directory, and had the other as down. With no majority it could not note the new boot, and a survey passed over nodes that are down.

**Fix.** A survey also asks those whose heartbeats arrive.

**Test.** `TestTheNodeThatStayedUpNamesTheOneThatIsAwaited` in `test/stories`.

**Cost.** None.

**Found by** an independent tester of the core, on real processes.
