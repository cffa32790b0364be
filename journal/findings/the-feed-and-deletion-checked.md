# The feed and deletion, checked from outside

2027-01-08

Commit `d77f83f0` was checked from its documents alone, with every node its own process. In 17 runs, clients recorded their calls through 125 faults.
[The verdicts](../../test/promises/verdicts.md) have the method, the counts and what was not checked. No write was silently lost.

## What broke

**A deletion said `done`, and the tenant stayed** (X1, X2). It was seen once under load, and these steps repeated it at the first try:

1. Create a tenant in East. Delete it through West, and copy West's disks while the operation runs.
2. When it is `done`, create the name again and write a record.
3. Put West back on the copies. Before East has confirmed it, delete the tenant through West, with a new `Idempotency-Key`.

West answers 202 with the first deletion's operation, which then says `done`. All six nodes still serve the record.

- **Operation ids are given out again** after a region returns on old or empty disks: `west-1` named two deletions. Operations from after the copy are `not_found`, so their `purged` cannot be read.
- A creation sent to East just after West had accepted that tenant's deletion got 200. api.md says `unavailable`.
- `/v1/changes` refuses an empty `limit`, but takes an empty `tenant` for all tenants.
- There is no `homeport shard split` or `homeport tenant isolate`.
- The changelog points to "Grow and shrink" in deploy.md for shards that move for load. That section does not mention them.

## Alarms that were no defects

- Both regions were put back on old disks, twice. 11,798 acknowledged puts and deletes were lost, each inside a listed loss. Some were `both` writes: limit W34.
- Both regions and the witness were stopped for 8 s. A possible loss was listed, as V11 allows.
- Three runs found a purged tenant's marker in the files. The checker had also used it in the deletion's idempotency key. In the two runs whose files were searched again,
  every hit was that key. A run with other keys found none.

One more run ended at an error in the checker, and was repeated with the same seed, for 150 s in place of 200.

## Since then

The first three faults are fixed, as bugs [365](../bugs/365-a-deletion-was-answered-with-an-earlier-one.md), [371](../bugs/371-old-disks-reused-an-operations-id.md) and
[370](../bugs/370-a-creation-got-a-condemned-tenant.md). The feed takes an empty `limit` or `wait`.

Four seeds with deletions failed on a1da30a0, a commit of splitting that lacked three fixes of main's:

| Seed | Failure | Cause |
|---|---|---|
| 153570001362 | A token is called stranded, and its write survived | The checker's. It passes there with 4b1284b1 and 73b3c696 applied |
| 153570001536 | A tenant has its namesake's records | Bug 340. It passes there with the same two |
| 153570001783, 153570001949 | A tenant is shown after `done` | A process whose name a copy had taken served it, 0.7 and 1.5 s after the order. Since 759c17b0, `done` waits 3.75 s |

Seed 153674000054 fails on a later commit of splitting, and is open: a token is called stranded, and its write survives. By its log, the answer was true when given.
East then returned on disks whose shard had never rejoined, though its directory had, and took over with West given up. The checker allows that of rivals, but the
simulator tells rivals by their directories alone.
