# 2451. Until an upgrade is finished, indexes have the faults of 0.4.0

**Open until `homeport upgrade finish`.** A late repeat acts again ([2304](2304-a-keyed-repeat-of-an-index-acted-again.md)), rival takeovers can lose an index ([2306](2306-rival-takeovers-lost-an-index.md)),
and a takeover can undo the end of a build ([2402](2402-a-ready-index-took-a-duplicate.md)).

**Why.** Each fix stores something, and replicas of 0.4.0 must come to the same bytes. To refuse keyed requests meanwhile would stop every Python and TypeScript program that declares an index, since those always send a key.

**Test.** `TestAKeyedRepeatChangesNothingBeforeTheUpgradeIsFinished`, which is marked.

**Found by** a model, by reading.
