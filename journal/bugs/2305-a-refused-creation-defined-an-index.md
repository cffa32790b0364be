# 2305. A refused creation defined an index

**How it showed.** A creation named two indexes, one of which conflicted. It was refused as `not_applied`, but the other had been defined, and expired 5 of 5 records.

**Cause.** The node that took the request defined them one by one.

**Fix.** From level 5, a new tenant's indexes are in its creation's entry, and an existing tenant's are one entry of its owner's ([the decision](../decisions/index-requests.md)).
Below that, the node looks for conflicts first, and says `not_applied` only if it has made nothing.

**Cost.** None.

**Test.** `TestACreationDefinesAllItsIndexesOrNone`, at both levels.

**Found by** a model, testing on real processes.
