# 1561. Every start raised `link_down`

**How it showed.** Once the rolling upgrade's test watched every node's status, a node that had just started said that the other region
could not be reached, and advised `homeport recover`.

**Cause.** Each node probes the link itself, and "no probe has been answered yet" passed for "down".

**Fix.** A new process holds a status back until its first probe is answered, or 1.6 s have passed.

A restart of the witness likewise raised `witness_refuses` for the 0.7 s in which the regions register its new boot. That alarm now waits
for 5 s. And a survey that fell into a planned handover raised `no_leader`; if every node has answered, it is now repeated after 150 ms. Nodes of
0.3.0 still raise all four, so upgrade the witness after the nodes, as the manual says.

**Tests.** `TestANodeThatHasJustStartedDoesNotCallTheLinkDown`, and the rolling upgrade's.

**Found by** the project's own test.
