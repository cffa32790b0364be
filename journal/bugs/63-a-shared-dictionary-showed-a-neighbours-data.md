# 63. A tenant could learn a neighbour's values

**How it showed.** A tenant committed a guess at a neighbour's price a thousand times over, and read in `/metrics` how many bytes Raft had sent. The right guess
compressed best. It found 8 of 9 prices.

**The cause.** All tenants of a shard shared a dictionary that held phrases from their documents, and `/metrics` gave anybody exact counts of bytes.

**The fix.** No write uses a dictionary, not even one that the shard already has ([01](01-dictionaries-of-one-name.md)). A large document is still compressed, by itself. Somebody who can put
text into a neighbour's large document, such as a buyer's remark, could learn from its compressed size what else it holds. So `/metrics` shows the counts of bytes sent and received
only to a token that may read every tenant anyway, and gives the disk's free room only to a thousandth of its size.

**The tests.** `TestWhatADocumentTakesDoesNotDependOnANeighbours` in `test/stories`, and `TestOnlyThoseWhoReadEveryTenantSeeHowManyBytesWereSent` in `internal/node/api`.

**What it cost.** The disk that 01 gives. The dashboard's panel of bytes over the link is empty unless Prometheus scrapes with a token.

**Since then** each tenant has [a dictionary of its own](../decisions/a-dictionary-for-each-tenant.md) (`TestATenantsDictionaryNeverTouchesANeighboursDocument`).

**Found by** an independent review of `cd3f5b49`.
