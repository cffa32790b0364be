# 115. A rival had forgotten the write that an item repeats

Still open. Nothing is lost, and only force makes the write twice.

**How it showed.** In a story of the ledger's model, East made a write in a cut. West took over, and the client retried there. Hours later East took over as a rival, and won. West's retry then stayed open in the ledger, though East's write was in force.

**The cause.** Only a tenant's owner closes an item, and it knows the item's write by its idempotency record. In a long cut a shard drops the records of writes that it has not delivered, or they would have no bound.
It holds them for a deposed region only from its own takeover on.

**What follows.** The item has a conflict, since East's write came after its fork, so a replay without force is refused. West receives East's write after it has filed the item, and so does know the two for one. It closes the item if the tenant moves there.

**Why it stays.** East would have to keep every key for as long as a cut lasts, which is bug 59. Or West would have to tell East what it has found, by a new kind of entry. That was not built.

**The test.** `TestARivalClosesTheRetryOfAWriteThatItMadeHoursBefore`, in `internal/core/shard`, is expected to fail. About one in a thousand fresh stories of rivals in `key_model_test.go` shows it too, as ledgers that differ in a conflict.
