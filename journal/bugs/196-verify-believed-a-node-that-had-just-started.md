# 196. `verify` believed a node that had just started

**How it showed.** Just after one node restarted, `homeport verify` said that the link was down, and named every busy tenant as differing. The link was up and the regions agreed. An audit had met this once, and blamed its harness.

**The cause.** A node says that the link is down until its first probe is answered. `verify` asked once, and then skipped its second look at the writes in flight.

**The fix.** It asks again for two seconds before it believes that (`checkContact`).

**The test** is "west has just started" in `TestASecondLookClearsOnlyATenantThatIsAlike`.

**The cost.** In a real cut, `verify` takes two seconds longer.

**Found by** an independent tester of quotas, on real processes.
