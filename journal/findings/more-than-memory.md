# More data and more tenants than memory

2027-01-05

A node must stay within 1.25 times its budget whatever it holds, and keep its lease. Three cases were in doubt: an index larger than memory, a million
tenants, and pages of the index whose keys were all deleted. Every figure here is from one run, on four cores of a machine whose load average was 60 to 180,
with a shared disk. Memory and counts can be trusted. Times are worse than a quiet machine's, by a factor that we do not know.

## An index larger than memory

[The loop no longer waits](../decisions/the-loop-never-waits.md) for checkpoints, but nobody had run the case that showed the wait: 4 million keys of 256 bytes, a budget of 512 MiB, and 896 MiB for
the process and its page cache together. It had given a write p99 of 3.7 s at 4,000 updates a second, and at 8,000 half of them failed.

```sh
MEMORY=512MiB MACHINE_MIB=896 NODES=1 scripts/pinned 0-3 benchmarks/workloads/beyond-memory.json
```

We used no memory cgroup. [scripts/evict](../../scripts/evict/main.go) drops a node's cached pages at random, four times a second, until they and the process fit. So the node does read from the disk
(5.4 GB in the first 45 s of one run), but it never waits for the kernel to reclaim memory, and the virtual disk may have a cache of its own. The figures cannot be set beside the earlier ones.

| One node a region | Written a second | Write p50; p99 | Refused as `overloaded` | Other failures | Lapses of a lease | Most memory |
|---|---|---|---|---|---|---|
| 4,000 offered, for 60 s | 3,969 | 45; 672 ms | 0.6%, all in one five seconds | 0 | 0 | 309 MiB |
| 8,000 offered, for 60 s | 4,198 | 369; 1,679 ms | 47% | 0 | 0 | 309 MiB |
| After a restart: 4,000, for 25 s | 3,972 | 32; 979 ms | 0 | 0 | 0 | 299 MiB |
| 8,000, for 25 s | 6,105 | 188; 1,229 ms | 23% | 1 forwarded write, `owner_unreachable` | 0 | 299 MiB |

With three nodes a region and half the keys, six nodes shared those four cores and were short of processor time too. They wrote 2,573 of 4,000 a second, and **only 1,369 of 8,000.** No lease lapsed, no leader changed, and no node passed 295 MiB.
Nearly all the rest was refused as `overloaded`. But 10 of 160,000 writes failed in other ways at 4,000, and 740 of 320,000 at 8,000: two thirds were forwarded writes that ended as `owner_unreachable`, and the others were `unavailable`. Those writes had run out of time in a queue too, but only admission's queue was known to mean overload. Three more cases now count, and `test/stories/requests/slowwrite_test.go` has a story for each:
a forwarded write that had queued and whose last attempt expired on the link, one that left in good time and reached the owner expired, and a write that never got past this node's workers.

**Our first guess was only the first of those.** It mended its story, where 170 of 300 writes had been called `owner_unreachable`, and changed little on real processes. We offered six nodes on one core's two threads 14,000 writes a second for 15 s, of which they wrote 4,000 to 6,000.
Of some 210,000 writes, 3,750 and 6,787 were `owner_unreachable` in two runs before, 3,056 with the first guess, and 7 in one run with all three. The machine was busy with other work, and the data fitted in memory.
Still `unavailable` are the writes that wait 3 s before a node's loop begins them, 4% in that run: the node cannot tell that from having been frozen, when another node is the right place to retry.

The node stays alive and refuses the excess, but it is not fast. A page is not split until it has some 190 keys, however long they are, so a cold update must read about 40 KB, and its checkpoint reads them again.
Reading was 30% of a node's processor time. Smaller pages for long keys are the thing to try, against a manifest three times as long. That was not tried.
**While writes were refused, the lag between the regions grew to 18 s,** probably because clients go before the inbox.

## A million tenants

Every tenant's row was in memory, at about 240 bytes. A limit refused creations beyond a sixth of the budget, some 180,000 for one credential. We lifted the limit to see what it was hiding.

```sh
MEMORY=512MiB SHARDS=48 NODES=1 scripts/pinned 0-3 benchmarks/workloads/million-tenants.json
```

In our runs each node had two cores, and the traffic went to 100,000 of the million.

| 512 MiB, one node a region | All rows in memory | Now |
|---|---|---|
| Most memory | 746 MiB | 395 MiB |
| Write p99 at 2,000 writes and 10,000 reads a second | 823 ms | 108 ms |
| East dies: until all its tenants are writable | West wrote next to nothing for the remaining 65 s | 17 s |
| Requests missed in the 30 s after its death | 81% | 26% |
| Missed in the 40 s after its return | 77% | 0.5% |
| The regions' digests | Not done when the audit gave up, after 90 s | Equal |
| `homeport status`; a killed node is ready again | 4.3 s, and West did not answer; 4 s | 0.03 s; 3 s |

With three nodes a region, a node held at most 266 MiB while the million were created, where it had held 478. The rows were only one of three things that grew with the tenants.

**The rows.**

| Option | |
|---|---|
| Pack the rows, to some 80 bytes each | Moves the collapse to three million tenants |
| Read every row from the store | A second lookup for each of 300,000 reads a second, and a worker for every write before the loop can route it |
| **A cache over the store** ([tenantcache.go](../../internal/core/shard/cache/tenants.go)) | **Taken,** and the only one built. It has a sixteenth of the budget |

The rows were already stored. Until a shard first evicts one, a miss means that the tenant does not exist, so a cluster whose tenants fit does what it did before. After that, readers and the worker that applies entries fetch
a row themselves. The loop is told that the row is not cached, and queues a read in the payer's turn. A fetch is not counted in what a command has read, since replicas must agree on that.

**The takeover.** It hands over all of a shard's tenants in one entry, and writes a row, a history and a watch for each. All 48 shards did so at the same moment. A shard now declares the most that one entry can need,
and those that need more than an even share [take turns](../../internal/core/raft/replica/largejobs.go). With 40,000 tenants on nodes of 512 MiB or more, none does.

**The digest.** It kept a map of all of a shard's tenants, for sixteen shards at once. That took the most that a node held from 461 to 562 MiB, and it now goes a thousand tenants at a time. Sixteen scans at once also starved the loop: with six nodes on four cores, both regions' leases lapsed
during a digest, for up to 1.7 s. A node now makes one at a time. A story tests that; the run was not repeated.

**The limit that is left.** One shard's takeover must still fit in memory, so a shard has [room](../../internal/core/shard/apply/handover_room.go) for 120,000 tenants with short names on nodes of 512 MiB. A credential may take half of what is free.
The old share was counted in the leader's memory, so each new leader gave a hog another: in a story with room for 48, restarts let it add 15. The count is now in the shard.

**A takeover still takes time in proportion to the tenants,** about 10 µs each on every replica (`go test ./internal/core/shard -run NONE -bench Takeover -benchtime 4x`). Shards that wait their turn stop being current,
so with a million tenants on two cores **the survivor served no reads or writes for about ten seconds.** To remove that, a takeover would have to change one number for the shard, and a tenant's row would catch up when it is next touched.
That changes the log's entries, the histories and the undo of a takeover, and was not attempted.

## Deleted pages

This was already mended: a page is rewritten when half its keys are deleted. The test for it deleted everything in one checkpoint, so we added one that deletes a fiftieth at a time, and counts the pages that a list then opens. It opens one, and nine without the rule.
We did not time a list on a cluster.

## What we got wrong

- **That the rows were the problem.** With the rows cached, the digest still took a node past its budget.
- **A cache that is filled after the read** would keep an old row for good, if a write and an eviction came between. The entry is added first, and a planted bug checks it.
- **The new cache was shown before the batch that switches banks was committed,** as the old index had been. A reader could then have cached that a tenant of the new bank does not exist. We found that by reading, and no test covers it.
- **Hundreds of wrong answers that were not.** We started a cluster from a copy of its folders, so both regions raised every epoch. A token names a write and not an epoch, so a lagging region may show that write under the old epoch.
  The load generator took the epoch of its first read for part of the token, and complained. It [has been mended](../decisions/checking-every-answer.md#a-tokens-epoch).
