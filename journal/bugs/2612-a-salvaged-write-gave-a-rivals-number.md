# 2612. A salvaged write gave a rival's number

**How it showed.** On a false word both regions created one tenant, and each gave the number 1. The loser's entry was destroyed on its three replicas. Its write was filed from its command, and a force gave the number again.

**Cause.** The command and its idempotency record have the numbers, but not what a replay checks them by: the tenant's original epoch, and the Raft index ([1801](1801-a-replay-gave-a-lost-orders-number.md)).

**Fix.** The salvage takes the epoch from the tenant's row, and says that the index is unknown (`keepNumbers` in `reads/salvage.go`, level 5). An unknown index counts as doubted by any listed loss of that region that doubts some index.

**Cost.** After such a loss that replay is refused even if its number was sound. A commit that resolves the item takes a new one.

**Open.** If the command is destroyed too, the item is made up from its record, and is `incomplete`. Its number is then only a field of its document, which a force copies.
A put of `{"no":1}` and a `next` that gave 1 leave the same record. So the only rule that is left would refuse every such item of the tenant, and with them the last copy of plain writes.

**Tests.** `TestARivalsNumberIsNotReplayedFromItsCommand`, and `TestARivalsNumberIsNotReplayedFromItsRecord`, marked.

**Found by** a model, by reading.
