# 2418. A token did not cover an index's definition

**How it showed.** An index was deleted and defined on another field. A query with the new page's token, at a follower that was behind, was answered from the old definition at the same `seq`.

**Cause.** A page's token named the tenant's last write, and a definition is no write.

**Fix.** From level 5 an index says which entry defined it. Until the tenant's next write, that entry is its pages' token.

**Cost.** None.

**Test.** `TestThePageOfAnIndexHasATokenThatNoEarlierDefinitionServes`.

**Found by** a model, testing on real processes.
