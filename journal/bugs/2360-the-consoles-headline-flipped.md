# 2360. The console's headline flipped when a region had lost two of three nodes

**How it showed.** With a named token, West's headline was red for 6.5 s and amber for 2.5 s, over and over. `homeport status` gave the amber one with that token, and
the red one with the bootstrap admin's. East's survivor said "This node gives no status", had East owning 9 tenants of 10 and West all 10, and offered "Go on at east-0",
which was dead.

**Cause.** There were four.

- A node passed a `far` question to one node of the other region, and turned to the next on a timeout. The console also asks for East's list of nodes, which times out
  without a directory. That turned the next two statuses to the dead nodes. The browser then asked East directly, and was refused for its token: another verdict.
- The command never tried the link.
- The survivor refused the verdict as it refused the status, and the page asked nobody else.
- Counts and links came from the last answer, however old.

**Fix.** [A region's status is the first that any way gives](../decisions/the-console-asks-other-nodes.md). A count comes only from a status that has just come, and says so
if it is the other region's. A link leads only to a node that had a part in such a status.

**Cost.** A `far` question that takes over 300 ms goes to a second node, and then a third. While its node gives no status, a page sends up to 22 small requests a second to others.

**What stands.** Run from a place that reaches only one region, the command says that it cannot reach the other. The console does not need to,
and shows the status that comes over the link.

**Test.** `TestTheOtherRegionIsShownWhileAnyOfItsNodesAnswers`, `TestANamedTokenGetsOneVerdictWhenARegionLosesMostOfItsNodes` and `TestThePagesKeepUpWithTheCluster`.

**Found by** a model, testing on real processes.
