# 768. A client clung to a gateway without nodes

**How it showed.** East's gateway reached no node. A client that also had West's spent its 30 s on East's, at every
call.

**Cause.** A gateway answered pings whatever its state, and held each attempt for 10 s.

**Fix.** Its batches say `no_nodes` while it is not ready. The client counts it as silent, takes its calls back if
another address answers, and pings it until it has nodes again.

**Cost.** None.

**Test.** `TestOnlyAPinnedCallDiesWithItsRegion`.

**Found by** an independent test of the clients, made by a model.
