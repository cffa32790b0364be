# Loose ends: epochs

Doubts that were raised by reading the code, and what came of each.

## Can one restart cost two epoch bumps?

Yes, and it must. A power loss whose machines return together costs one. A shard whose machines return after the directory has proposed that bump asks for another.
It cannot tell a late start from a start, some writes under the first bump, and a second return on the same old disks. A directory that changes its leader before the bump is agreed proposes again for a like reason.
The second bump costs a client that names an epoch one more `stale_epoch`, and gives no wrong answer. `TestAPowerLossCostsOneEpochBumpAndAShardThatStartsLateAnother` has both counts, and shows that no third follows.

## What happens near the highest epoch?

An import could begin a tenant above no more than 2³² − 1. So after 4,295 bumps a backup could not have been restored into a new cluster, and since [a bump grew](../bugs/32-a-reseed-was-given-up-under-old-epochs.md) one would be enough.
`after_epoch` now has 64 bits, and is refused [above 2⁶²](../bugs/112-an-imported-epoch-did-not-fit-its-header.md). That leaves any tenant room for 460,000 bumps below 2⁶³, each of which takes a fault of two machines: one an hour for fifty years.
`TestATenantThatBeginsAtTheHighestEpochHasRoomToRise` begins one there. Terms have 40 bits, and an order's date can take one to 2³⁰ at most.

## Are epochs above 2⁵³ rounded?

Not by Homeport. After 900 bumps, or an import that high, an epoch no longer fits a double. JSON and the headers give every digit, and a write's epoch is compared as an integer (`TestAnyEpochThatATenantCanHaveCrossesHTTPExactly`).
The console did round what it showed, and now keeps the digits in a browser that offers them. A client that parses JSON numbers as doubles must not name such an epoch: it may be refused for ever, or name the next one. [The API](../../docs/reference/glossary.md) says so.
Quoting large numbers would break the clients that read them rightly, and a smaller bump would not pass a dated takeover.

## Can the checker call a rightly filed record a survivor's?

It could. A record that is filed from a returning disk has no idempotency key, so the checker asks whether the calls with that content can have made only one write, which survived (`onlySurvived` in `test/history`).
It took all attempts with one key for one write. But an unanswered attempt may have been cut off by a takeover or a loss, and its retry is then a second write. It now does so only for attempts that were sent once the survivor's epoch had begun.
Its own tests have a story of each kind.

## Longer epochs stopped a damaged shard

With the larger bump, `TestShardsThatAreDamagedInBothRegionsServeWhatTheyCan` failed. A few more bytes left a page of the index nearly empty, and the checkpoint filled it up from the next, which was the damaged one.
No write needed that page, yet the shard stopped. A checkpoint now leaves a neighbour that it cannot read alone (`readable` in `segments/save.go`).
