# 702 and 703. Nodes erased their replicas for a stranger's directory

**How it showed.** 702: a new node was started once with itself as founder, and then with the region's founders. Every serving node joined its empty
directory and erased all its replicas. In a cut, acknowledged writes went out of force. 703 needs no wrong setting: emptied former founders start first,
and the real nodes follow 7 s apart. Founders on old disks did the same.

**Cause.** An agent obeyed any controller that echoed its ticket. Nothing in a cluster map said which directory had made it.
For the same reason, a directory that had restarted would recall a stranger's map if its version was higher.

**Fix.** A map has an *ancestry*, and a controller says whether its directory is *in force*. `directory/allegiance.go` has the three rules that follow,
and [the decision](../decisions/which-directory-a-node-obeys.md) says why.

**Cost.** A node that a restarted directory has lost track of waits until that is confirmed. While a region has neither a lease nor the link, a drain
does not finish. The map grows by some 15 bytes for each power loss. A node that founded itself must be emptied before it is added.

**An attempt that failed.** A node with replicas first took no map from a peer unless it continued its own. Nodes whose maps had forked, and whose directory was gone,
then never agreed on a new one (seed 3000000141). A node now also takes a map that seats the directory on it.

**Test.** `TestServingNodesIgnoreANewNodeThatOnceFoundedItself`, `TestRestartedNodesKeepTheirReplicasFromFormerFounders`,
`TestANodeDoesNotLeaveADirectoryThatAnswers`.

**Found by** an independent test of ownership, made by a model.
