# Deleting a tenant

## The problem

A customer who leaves may demand that its data goes. Everything else in Homeport is built so that nothing goes: a takeover
undoes entries, the ledger keeps what was undone, and an old disk hands over whatever it alone has. A deletion has to get
past all three, and must then reach bytes that no key names any more. [api.md](../../docs/reference/admin-api.md#deleting-a-tenant) has the
promises and their limits, and [architecture.md](../../docs/development/architecture.md#deleting-a-tenant) the steps.

## The roofline

Hiding a tenant is one row. Freeing its name takes two round trips between the regions, one for the tombstone and one for
the purge. Dropping its keys is one range in each table. None of these grows with the tenant.
Ridding the files of it costs at least a rewrite of every segment that has one of its bytes. Tenants share segments, and no
index says where dead values lie, so that is the shard's whole store: once on each replica, in the background.

## What was chosen, and what was not

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What can a takeover undo? | The tombstone, like any entry. A separate entry, which condemns the tenant's identity, is never undone, and any owner of a condemned tenant deletes it | A tombstone that is never undone: the survivor's later writes would not fit the deposed region's rows, and the shard would be re-seeded |
| When is anything destroyed? | Once both regions have the tombstone and the ledger is complete | `done` while a region is away: a second takeover could strand a purge and a new tenant together. The price is that the operation and the name wait for a region that is down |
| Which items of the ledger go? | Those of the condemned identity, found by a sweep in steps | One range below an epoch: it would destroy the stranded writes of another tenant of the name |
| How do the logs lose the writes? | Readers are not shown them. After five minutes the logs count as trimmed for everything but readers, and the tenant's entries are blanked in steps (`apply/purge_logs.go`) | Dropping the entries, as at first, cost every neighbour its day of feed and broke promise H4. Blanking entries that are not trimmed would send writes with no operations to a region on old disks. Blanking in compaction would leave replicas different for no stated time |
| How do the files? | Each replica compacts all its segments, deletes its node's Raft log files, and records a mark | Waiting for the daily compaction misses the hour, and an idle node never writes over its Raft log |
| Who says `purged`? | Every member, also one with no replica now | The shard's replicas alone: a drained node still has the writes in its Raft log |
| How is a repeat known? | The condemning entry names the request, which both regions keep for ever ([366](../bugs/366-a-repeat-in-the-other-region-deletes-the-next-tenant.md)) | The directory alone, which the other region cannot see. The tombstone, which a takeover undoes and the next deletion replaces |
| How does `restore` know? | The backup's epoch is at most the deleted tenant's last | Comparing times: a wrong calendar would bring a tenant back |

## Measured

One run: six nodes with one shard, on four shared cores of a busy machine, 70 ms between the regions, `--log-retention 2s`.
The tenant had 1,000,000 records of about 200 bytes, and a neighbour 200,000. One client wrote to the neighbour throughout, and nothing was refused.

| | After the request | The neighbour's writes until then: p50, p99, worst |
|---|---|---|
| Before it | | 4, 12, 18 ms |
| `done` | 4.3 s | 4, 11, 13 ms |
| `purged` | 10.4 s | 5, 15, 19 ms |

The cluster's folder fell from 2,176 to 595 MiB, and `grep` found a word of the tenant's keys and documents in no file. A shard of many GiB has not been tried.

## Wrong guesses

- That `done` could be said as soon as every member had applied the purge. A process that has just lost its name to a copy
  serves reads for 3 s more, while the copy answers for it (seed 4500000118). `done` now always waits those seconds out.
- That dropped keys leave no trace in the index. A page's bound is the start of a key, and outlived the key. Searching the files found it.
- That a refused write is in no file. Commits are judged in the Raft log, so a client that went on writing put its
  documents back after the purge. The simulator's search found it in 5 of 160 seeds. The leader now proposes only the
  tenant's name for such a commit.
- That a Raft log file is gone once it is retired. It is kept as a spare, and keeps its tail when it is used again.
- That the client should take a deletion to the other region if its own is unfit. A gateway then answered with an operation that could not be followed there.
