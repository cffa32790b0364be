# Imports, long pages and the loop

*2027-01-04*

**The problem.** With imports running, the p99 of all writes was half a second or more. And on large machines writes were shed while cores were idle.

## Imports were starved, not slow

We expected to find the loop held up by large commits. On 6 two-core machines, one cell a region, at a quarter of the records and rates,
the imports' write p99 was 2,458 ms. But the median was 5.9 ms, reads were as quick as ever, and the servers were no busier than before.
The wait was in [admission](admission.md). Bulk commits were paced by how the other writes fared. Any slowness braked that pace to its floor of 2,500 a
second, where these imports need about 8,400. And a tenant had one queue, so its single writes waited behind its own commits.

- Bulk commits now have their own queue within a tenant, and their own lane.
- They are assured an eighth of the time that the node has for applying, up to 30,000 a second. Beyond that the others' comfort still decides.

Three things were also taken out of the way of small work. They were not timed one by one.

| What | Options | Taken |
|---|---|---|
| Compressing documents, an eighth of a busy leader's loop | On arrival; on a worker after admission | Both, by size ([pack.go](../internal/core/router/pack.go)). On arrival costs no wake-up, but a flood of large commits would be compressed and then shed |
| A commit of over 24 records read them all, on three replicas, only to check the limit on what it overwrites | Read them ahead, off the loop; know that the limit is out of reach | The second. A tenant's row keeps the size of its largest document |
| A page of 1,000 was read ahead of the gets in its batch, and then left its tenant overdrawn, which sent that tenant's gets to the heavy lane | | It goes to the heavy lane at once, and is not charged |

RESULTS

## A stampede that a change of timing exposed

`make simulate-load SEED=6` began to fail, though nothing near it had changed; 99 other seeds of the same fault passed, and all 100 before the change.
A restarted node passes reads on to the other region, and until it has a floor each is a quorum read at the leader. A trace showed 600 to 700 a second
timing out there. An answer that comes late sets no floor, so the load sustained itself. Now one read of a shard goes for the floor and the others wait
for it. That seed and the first 90 pass.

## Not done

- **Applying in parallel with the loop.** Shards apply in parallel with each other, but the loop waits for them. The router and the mirror read a shard's state in some
  eighty places, and each checkpoint, snapshot and erasure would have to wait for a batch under way. The wait was at most two fifths of a busy leader's loop.
  So a commit's conditions still read their records while the loop waits, and on a cold disk that is slow.
- **Less CPU for each write.** After compression the loop's profile is flat: allocation a fifth, reading the clock a tenth, sending a tenth. Hashing a key twice and
  rewriting tenants' rows were each under 3%, and were left.
- **A connection of its own for bulk.** A long page or a large commit still shares its client's connection, and large commits are validated ahead of what follows them there.
