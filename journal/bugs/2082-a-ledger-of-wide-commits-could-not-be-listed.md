# 2082. A ledger of wide commits could not be listed

**How it showed.** A cut filled the disks with commits of 100 records each, and a takeover stranded them. On the healthy cluster afterwards,
`homeport stranded list` and `export` failed with `shard 2 has no leader or no copy that answers`. The first page took 0.7 s, and later ones never came.

**Cause.** For a tenant with an index, a quota or adds, a page rehearses the open items before its own. That was bounded at 10,000 items or 64 MiB,
but it costs about 50 µs for each *operation*. So a page outlasted a read's 2 s, and each retry began again at another replica.

**Fix.** The bound is 10,000 operations, and a page shows about 2,000. The slowest first page now takes 0.3 s, and 3,000 such items are exported in 16 s, on crowded cores.
Orders of five records were slow too: 9,300 took 68 s to export while their tenant was being written, and now 13,400 take 10 s.

**Cost.** Behind fewer items than before, one that force would refuse says `earlier` and not `guard` or `quota`. No replay is judged differently.

**Still open.** That cost is a promise missed. To be exact a page must rehearse all before it, which no bound on a read's time allows. `TestAnItemBehindTenThousandOperationsSaysGuard` is expected to fail.

Two ways round were weighed, and neither was built. A page could rehearse only the items that share a record with its own. But to find those it must still decode every earlier item, and a quota or a unique index makes them all count.
Or a page could come back empty and go on with its rehearsal the next time. That needs the tenant to be unwritten meanwhile, and stops at the same 64 MiB.

**Test.** `TestAPageOfTheLedgerWorksOutOnlySoManyOperations`.

**Found by** a model that filled small disks on real processes, and then read the ledger back.
