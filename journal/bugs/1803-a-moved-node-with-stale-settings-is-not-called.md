# 1803. A moved node with stale settings is not called

**How it showed.** Seeds 160677100106 and 2001100028. A node ran at a new address, and its `founders` and its cluster map named only machines that were gone. The other nodes' `founders` had been corrected, and yet it stayed silent. Replicas that needed it waited with `voters_missing`. No answer was wrong.

**Cause.** The controller called a member only where it had last heard it, and where the cluster map had it.

**Fix.** It also calls one that is down where its own `founders` put it (`hail`). The node greets whoever calls it as the controller, and is sent the map.

**Cost.** One more message a beat for such a member.

**Test.** `TestASilentMemberIsCalledWhereTheSettingsPutIt`.
