# 104. An item that is filed while its tenant moves stays open, though its retry is in force

Still open.

**How it showed.** In [the check of the promises](../../docs/promise-verdicts.md), a disk returned and gave the ledger 14,005 writes while tenants were being moved. One stayed open although its client's retry was in force.

**Cause.** Only a tenant's owner closes such an item, and only as it files or receives it (`noteIfDecided` in `shard/ledger.go`). If the item and a move cross on the link, neither region is the owner when it sees the item.
A replay looks for the retry first, so it would write nothing. But the item is listed and counted as a write that awaits a decision.

**Test.** `TestARetryClosesAnItemThatIsFiledWhileItsTenantMoves`, in `internal/core`, is expected to fail.
