# Reads from one table, where they arrive

2027-01-10

**The problem.** Reads are twelve of every thirteen requests. At `af4c072f` a get in a large batch took 7 to 8 µs of the servers' processors and a list of 20 took 75, against limits of about 1.4 and 15.
[Tuning](cheaper-reads.md) had failed twice, because no part was a quarter of the whole.

## What a read must pass

This list was made before any change, by following a get and a list from the socket to the store.

| Check | Where | How often it must be made |
|---|---|---|
| Bytes are looked at only in a turn at the gate, and the store only in one for reading, which overtakes no read that waits | `conn`, `gate` | Each turn |
| The token is valid, and still is when the answers leave. A gateway's caller, and an admin, are checked again after a read that waited | `exchange.caller`, `batch.recheck` | Each message, and each caller in it |
| The node has not been frozen since the stream began, is not stopping, and its store is open | `task.obstacle`, `admit`, `Server.store` | Each turn |
| The request is protobuf with no unknown, repeated or empty field, and has a bearer only on a gateway's stream | `validate.Measure` | Each request |
| The role allows it, `only_in` names this region, and its names are valid. A tenant's credential carries its scope to the shard | `admit` | Each request |
| All memory that a caller makes the node hold is charged to its tenant or its connection | `quota.Memory`, `conn.Hold` | Whenever something is held |
| One tenant's slow or bulky reads hold up no other tenant's, and no write | `task.split`, `batch.submit` | After each such read |
| The replica had all that its shard had committed 3 s ago | `Shard.Current` | Each request, by a clock read after it arrived |
| The answer is marked unconfirmed unless the lease covers the shard's terms and is granted to its history | `fence` | The same |
| The shard is readable, and no undo, re-seed or purge ran during the read | `Reader.Read` | Each request |
| The token is genuine, of this tenant and not of a deleted one, and its write is applied and was neither stranded nor lost | `reading.admit` | Each request |
| A region that restarted withholds what it may have shown a later state of. A deposed one prefers the other's answer | `regaining`, `weighRecords` | Each request |
| A missing tenant needs a quorum read, and a refused credential the lease | `deniesTenant`, `deniesCaller` | Each such answer |
| The token of an answer names a state in which the record is as shown. A list shows one state of its tenant | `getRecord`, `afterOneWrite` | Each request |
| A stand-in for a lost record, or a lost dictionary, is damage and no answer | `reading.shown`, `Source.Dictionary` | Each record |
| Memory hides no damage: what was cached is forgotten once any is met, and 256 hits a second go to the files | `ForgetCached`, `CheckSomeHits` | Each hit |
| Nothing that was overwritten, deleted by range, rewound or replaced is read from memory | `cachedvalues.go` | Each change |
| Each answer is counted by kind and code, with its wait. Placement counts each shard's requests | `meter`, `Shard.requests` | Each request |

All of them survive. Only the memory of a read that is answered at once is charged differently, as below.

## The table

[Package hot](../../internal/core/storage/hot) replaced `valuecache`. That lay beneath the memtables and was refreshed by checkpoints, so a hit first took the space's lock and searched each memtable, and then unpacked its document.
The table lies above them, and each commit writes through it. An entry has the stored value, which applying needs, and the unpacked one, which a commit drops and the next read makes again in the same place.
So followers unpack a busy record once for each write, and a leader that serves no reads never does.

- **One rule for adding.** A reader takes the space's revision before it reads, and adds only if its key has not changed since. That is exact for commits, since the memtable knows when each key was set.
  The same test lets a scan or a snapshot use an entry. A counter for each stripe would not do for a scan, which learns its keys only after it has begun.
- **A batch still shows at once,** though a hit takes no lock of the space. A commit leaves no unpacked form, and only those are read before the memtables.
- **A read that is interrupted adds nothing.** A dictionary's ID names it only within a bank, so during a snapshot's installation a record could be unpacked with the wrong one. That answer was always thrown away, but it would now have been kept.
- **A deleted tenant's entries** become unreachable with the range. Their bytes stay in memory until the ring comes round, as they did before, and as garbage in Go's heap does.
- **Memory.** An entry takes about 620 bytes where it took 170. So the table also gets an eighth of the budget beyond the first GiB: about 630 MB in all of 4 GiB, which by arithmetic is 860,000 orders against 1.1 million.
  The kernel's cache has that much less. **This was not measured on small machines.**
- **Stripes have a mutex.** Reading without one, as the first experiment did, is a race to Go's detector unless the table lies outside the heap, and so outside the budget.

## Where a read is answered

A read [is tried where it arrives](../../internal/node/api/at_once.go), and is admitted only if it must wait. It is still a `pb.Request` that passes the same checks, and the same call of the router answers streams, HTTP, gRPC, tasks and the simulator.

Skipping the reservation changes no verdict: it is skipped only while under a quarter of the callers' memory is held, and then every small one succeeds. The answers are charged to the connection, up to 128 KiB.
A bulky answer is charged to its tenant after all, and that tenant's other reads become a task of their own.
