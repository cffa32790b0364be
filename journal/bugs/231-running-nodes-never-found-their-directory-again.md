# 231. Running nodes never found their directory again

**How it showed.** Every node of a region ran, with the right settings, and the region had no directory until their processes were restarted. No wait was listed, so `homeport recover` had nothing to offer.

**Cause.** A node trusted its last controller for as long as its process lived. That failed in two ways.

- The replicas of one directory were erased in favour of another, whose machines were then powered off. The empty replicas had placements that differed, or none, and only those that agree found a group.
- Nodes at new addresses were greeted by a controller on an old disk, which was gone before it had recorded them. They then sought each other at their former addresses.

**Fix.** After 10 s without a controller, an empty replica asks the region again, as it does at a start (`isForsaken` in `directory/bootstrap.go`).
And a node tries its settings and its cluster map in turn (`trustsSettings` in `directory/agent.go`). To go by the settings alone would fail wherever those are the stale ones.

**Tests.** `TestEmptyReplicasThatDisagreeOnTheirPlacementFoundADirectory` and `TestNodesWhoseClusterMapHasOnlyFormerAddressesFindEachOther`.

**Cost.** If the settings are stale, a node with no directory looks in the wrong place for half of the time.

**Found by** the simulator's copies: seeds 3000000182, 3000000821 and 3000001749.
