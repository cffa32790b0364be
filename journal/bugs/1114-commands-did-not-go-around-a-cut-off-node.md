# 1114. Commands did not go around a node that only clients reach

**How it showed.** One node lost its peers and kept its clients, while its region served. A third of the runs of `status` called the region `fenced`. `audit` failed, `move` ended unknown, and `verify` did not end.

**Cause.** The node answers pings, so the client chose it for calls that have no tenant. It gave its own view as the region's, and passed orders to a leader that it no longer heard.

**Fix.**

- A node with no lease and no word from the directory's leader says `no_nodes`, as a gateway does. The client uses it only if no other answers.
- An order that cannot be repeated waits for a leader that is heard, and is otherwise refused as not applied.

**Taken out again.** A fourth state, `unknown`, for a node that hears too few of the others. It cannot tell whether they are dead, so a region that had really lost most machines said that too.
0.2.0 documents three states, calls such a region `fenced`, and defines the word by the nodes that the answering one can reach. Programs may rely on that. So a cut-off node that is asked directly still says `fenced`, and names the others in `nodes_silent`.

**Still open.** That breaks E3, by which a `fenced` region acknowledges no write. No answer keeps both, since the node sees the same whether the others are dead or only out of its reach. `TestANodeThatOnlyClientsReachDoesNotCallItsRegionFenced` is marked.

The console at such a node [asks other nodes](../decisions/the-console-asks-other-nodes.md), and shows their status.

**Refusing was tried too.** A node that hears no leader and under half of its region answered `unavailable`. A region that has really lost most machines then gave no status at any node, and `TestARegionIsServingUntilItLosesMostOfItsMachines` failed. 0.2.0 promises that every node gives the status, whatever state its region is in. To wait is the same, since dead nodes never answer. Nor can the node ask the witness or the other region, from which it is cut off too.

**Asking the other region was weighed, and not built.** A node that reaches it could learn whether its own directory is still heard there. But that takes 2 s to show, and a region that has lost most machines must say `fenced` after one.
A node that reaches nobody sees just what the last node of a dead cluster sees. So the only whole fix is the fourth state, which breaks what 0.2.0 documents.

**Cost.** Clients learn of the cut when the node's lease ends, and an order in its first 1.5 s can still end unknown.

**Test.** `TestANodeThatOnlyClientsReachSpeaksForNobodyElse` and `TestANewClientSendsNothingToANodeThatIsCutOffUnlessNoOtherAnswers`.

**Found by** an independent test of the clients, made by a model.
