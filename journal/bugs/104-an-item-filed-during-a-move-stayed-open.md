# 104. An item that is filed while its tenant moves stays open, though its retry is in force

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), a disk returned and gave the ledger 14,005 writes while tenants were being moved. One stayed open although its client's retry was in force.

**Cause.** Only a tenant's owner closes such an item, and it did so only as it filed or received it (`noteIfDecided` in `shard/ledger.go`). If the item and a move crossed on the link, neither region was the owner when it saw the item.
A replay looks for the retry first, so it would have written nothing. But the item was listed and counted as a write that awaits a decision.

**Fix.** When a move brings a tenant that has open items, the new owner matches them with their retries (`matchArrivals`). It uses the steps that follow a rejoin, which now look at the items of every term.

**A hole in the fix.** The same happened if the tenant came by a takeover. After the rejoin a survivor matched older items only if an earlier takeover had stranded something, and a returning disk's items belong to none.
It now does so whenever it had open items as it took over.

**Tests.** `TestARetryClosesAnItemThatIsFiledWhileItsTenantMoves`, in `test/stories`, and `TestARetryClosesAnItemThatIsRescuedJustBeforeATakeover`, in `internal/core/shard`.

**Cost.** After such a move, a failback included, the shard reads its ledger once from that tenant on, in steps. Its idempotency records do not expire meanwhile.

**Found by** an independent reader's check of the promises, on real processes.
