# 115. A rival had forgotten the write that an item repeats

**How it showed.** In a story of the ledger's model, East made a write in a cut. West took over, and the client retried there. Hours later East took over as a rival, and won. West's retry then stayed open in the ledger, though East's write was in force.
It had a conflict, so only force could make the write twice.

**The cause.** Only a tenant's owner closes an item, and it knows the item's write by its idempotency record. In a long cut a shard drops the records of writes that it has not delivered, or they would have no bound (bug 59).
It held them for a deposed region only from its own takeover on.

**The fix.** A region that has been taken over writes no more, so the writes that were retried are those of its last hour of writing. In a cut a generation of records now begins only with its first record (`shard/idempotency.go`).
The last five that were used therefore stay, however long the region waits, and its takeover holds them. Their keys expire for clients as before.

**A hole in the fix.** The hold began with the first tick after the takeover. A write that came before that tick began a generation, and dropped the oldest of the five. That write now begins the hold.

**The tests.** `TestARivalClosesTheRetryOfAWriteThatItMadeHoursBefore`, `TestARivalThatWritesAsSoonAsItTakesOverClosesTheRetriesOfItsLastHour`, `TestARivalClosesTheRetriesOfItsLastHourOfWrites` and `TestAKeyThatIsKeptForTheLedgerInACutStillExpires`, in `internal/core/shard`.

**What it cost.** A shard that stops writing in a cut keeps five generations of records until the cut ends, which is what it has while it writes. The shard's state has two new fields.

**Found by** the random stories of the ledger's model.
