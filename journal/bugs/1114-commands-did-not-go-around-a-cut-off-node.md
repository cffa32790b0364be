# 1114. Commands did not go around a node that only clients reach

**How it showed.** One node lost its peers and kept its clients, while its region served. A third of the runs of `status` called the region `fenced`. `audit` failed, `move` ended unknown, and `verify` did not end.

**Cause.** The node answers pings, so the client chose it for calls that have no tenant. It gave its own view as the region's, and passed orders to a leader that it no longer heard.

**Fix.**

- A node with no lease and no word from the directory's leader says `no_nodes`, as a gateway does. The client uses it only if no other answers.
- A node that does not hear most of the directory's nodes gives the state `unknown` in place of `fenced`.
- An order that cannot be repeated waits for a leader that is heard, and is otherwise refused as not applied.

**Cost.** A region that has really lost most of its directory's machines is `unknown` too, since the survivor cannot tell the two apart. The metric `homeport_region_state` still counts that as `fenced`, so alerts are unchanged. Clients learn of the cut when the node's lease ends, and an order in its first 1.5 s can still end unknown.

**Test.** `TestANodeThatOnlyClientsReachSpeaksForNobodyElse` and `TestANewClientSendsNothingToANodeThatIsCutOffUnlessNoOtherAnswers`.

**Found by** an independent test of the clients, made by a model.
