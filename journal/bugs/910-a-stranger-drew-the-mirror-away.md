# 910. A second directory drew the other region's mirror away

**How it showed.** Once East's nodes ignored a node that had founded itself ([702](702-nodes-erased-themselves-for-a-stranger.md)), a cut was healed,
and nothing was mirrored for as long as that node ran.

**Cause.** West took East's map from whichever controller had last called. And a shard of West kept to the stranger, which had the higher Raft term,
since only a member's name at another address marked a machine as not the region's.

**Fix.** While the founding that a region deals with answers, no other's map is taken (`prefersAnotherTo`). A shard prefers any member of that map to a node
that is none (`isFormerMachine`).

**Cost.** After a quick power loss of the other region, its map may arrive up to 2 s later.

**Test.** `TestServingNodesIgnoreANewNodeThatOnceFoundedItself`.

**Found by** that story, made by a model.
