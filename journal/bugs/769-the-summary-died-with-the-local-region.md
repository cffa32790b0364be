# 769. The summary died with the local region

**How it showed.** While East was dead, `stranded summary` and `tenant delete` failed. East's gateway began a replay
in West, and could then not read the operation, nor list operations, logs or losses.

**Cause.** The client kept these requests in its own region. The summary was meant to move, but counted as a read of
one region's latest.

**Fix.** The summary and the list of losses go to either region. A deletion and the clearing of losses do until they
have been sent once. A gateway does the same for the routes and the list of operations. An operation is read in the
region that its id names.

**Cost.** None. `Client.Operation` no longer asks both regions.

**Test.** `TestOnlyAPinnedCallDiesWithItsRegion` and `TestLossesAreClearedInWestWhileEastIsFenced`.

**Found by** independent tests of the clients and of the tools, made by a model.
