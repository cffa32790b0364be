# 2303. A rejoin revived an expiring index

**How it showed.** West took over, defined an index with `expire`, and deleted it. East then took over in turn, and saved a record. While West's rejoin crossed a narrow link, the index came into force in East and deleted that record.

**Cause.** East made each stranded definition again as its batch arrived, though a later batch dropped it. Expiry did not wait for the rejoin's end.

**Fix.** Expiry waits until the ledger is complete ([2302](2302-expiry-deleted-a-record-whose-time-was-put-off.md)), at any feature level.
From level 5, no stranded definition takes effect before then either ([2306](2306-rival-takeovers-lost-an-index.md)).

**Cost.** As for 2302.

**Test.** `TestAnIndexThatARivalDroppedExpiresNothingDuringItsRejoin`.

**Found by** a model, testing on real processes.
