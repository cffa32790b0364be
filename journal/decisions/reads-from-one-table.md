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

| When | Then |
|---|---|
| The turn has had its millisecond | The answers so far are sent, and the stream takes another turn. If its next message is waiting, the rest become a task: at once if it carries writes, and otherwise after 10 ms |
| Reads are missing the kernel's cache, or a turn was slow lately | Only gets of records that are in memory are tried. They no longer wait for their batch's disk, at the price of a second packet |
| Other reads wait at the gate, or memory is short | All are admitted, as before |

## Plain HTTP

A get is tried at once too. [Package lean](../../internal/node/api/lean) now parses a head itself, into pooled memory, and the fuzz test that compares it with `net/http` is unchanged.
The routes and their checks are the same code for both servers, and puts gain the cheaper parsing as well.

The gate counted as crowded whenever 16 goroutines waited, so with 64 connections every get yielded with its slot and went through the fair queue. It now also asks whether they have a millisecond of work for each thread.
**That was not timed apart, and the second set below shows no gain from it.**

## Results

All three sets ran on 32 virtual cores of an AMD EPYC, old and new in turn, with two trials side by side on separate cores. No answer was wrong.

```sh
cell="benchmarks/cell/run -memory 4GiB -tenants 10000 -records 400000 -seconds 8"
$cell -rate 600000 get; $cell -rate 60000 list             # 16 cores each
$cell -seconds 5 peak-reads                                # 20 cores
go run ./benchmarks/interfaces -for 4s -only '^get by 64, HTTP$' bin/homeport    # 8 cores
```

**Each change by itself,** with one generator. The host disturbed the first run of the first row.

| | A get, µs | A list of 20, µs | Cores for the peak's reads | HTTP gets a second, thousands |
|---|---|---|---|---|
| Before | 9.4, 8.0, 7.5 | 121, 81, 74 | 3.58, 3.41, 3.18 | 23.5, 24.3, 24.9 |
| The table, with records unpacked | 6.7, 6.3, 6.6 | 56, 54, 50 | | |
| And reads at once, with lookups that overlap, and the parser | 5.9, 5.6, 5.5 | 63, 52, 51 | 2.54, 2.25, 2.26 | 34.8, 38.1, 40.0 |

**Against `af4c072f`,** each with its own client, after further turns, the views' lookahead and the gate. It includes other changes of this release. **The host was busy:** its cores waited 14 to 89 s in five runs, and 582 s in the first new one.
Neither build kept up with 600,000 gets a second.

| | A get, µs | A list of 20, µs | Cores for the peak's reads | HTTP gets a second, thousands |
|---|---|---|---|---|
| `af4c072f` | 9.9, 11.7, 9.5 | 114, 101, 91 | 3.74, 3.76, 3.80 | 21.2, 22.2, 21.6 |
| New | 11.9, 6.6, 6.4 | 106 with 16% missed, 65, 65 | 3.11, 3.01, 3.17 | 19.6, 29.5, 33.4 |
| New, with the old client | 7.1, 5.9, 6.0 | 70, 62, 63 | | |
| Medians, new over old | 0.67 | 0.65 | 0.83 | 1.37 |
| The target | 0.4: **missed** | 0.65: at the edge, and missed below | lower: met | 2: **missed** |

A profile of the worst run had two fifths of a follower's time in tasks, and seven tenths for lists. Each pause of the host made a turn look slow, or left the next message waiting, and reads then went the dearer way.
The 10 ms of patience came of that, as did trying hot records after a slow turn. Both were tried only on four crowded cores, twice in turn at half these rates: tasks took 0 and 14% of gets' time before and none after, and 6 and 40% of lists' before and 9 and 13% after.

**With both, against `af4c072f`,** at `af469ded`, on a calmer host, for 6 s and 2 s. These are the figures to go by.

| | A get, µs | A list of 20, µs | HTTP gets a second, thousands | Gets of 50 KB a second, thousands | Lists of 1,000 a second |
|---|---|---|---|---|---|
| `af4c072f` | 10.4, 9.0, 8.4 | 135, 87, 83 | 21.3, 23.5, 23.7 | 12.8, 13.3, 13.3 | 1,306, 1,315, 1,377 |
| New | 6.2, 6.1, 6.1 | 61, 62, 62 | 27.1, 30.7, 34.5 | 18.6, 17.7, 17.9 | 1,253, 1,299, 1,468 |
| Medians, new over old | 0.68: **missed** | 0.71: **missed** | 1.30: **missed** | 1.34 | 0.99 |

The last two columns are the Go client's rows of `benchmarks/interfaces`. A long page gains nothing, perhaps since a scan unpacks only 128 records for the table.
**No ratio is better than in the first set, and HTTP's is worse** (1.57 there). So nothing that came after that set is shown to gain on this machine. Time the gate's rule by itself next, and take it out if it loses.

## Where the rest goes

A get at 5.5 µs, in the first set:

| | µs | |
|---|---|---|
| Six nodes that do nothing | 1.2 | By arithmetic: a leader, which serves no reads, took 0.12 of a core |
| Not in Go's profile | about 1 | Probably the runtime's monitor, and waking a virtual core for each batch. Not traced |
| Sending and receiving | 0.7 | Two thirds of it is the kernel's |
| The record | 0.7 | Over half is misses. In a run this short, many reads are the first of their record |
| The tenant, the checks, the token and the ETag | 0.7 | |
| Looking ahead | 0.4 | Most is in the prefetch instructions themselves, which we take for walks of the page tables |
| Encoding; decoding | 0.4; 0.2 | |
| Tasks | 0.3 | |

The target is 3 µs, and the first three rows alone are 2.9. So it needs cheaper idling and fewer batches, and no work on a read can reach it.
Of an HTTP get at the node, 38% is system calls, nearly all of it the write that wakes the caller, and 6% is the read itself. `ServeMux` takes 3 to 6%, and readings of the clock 2 to 4%. Nothing else stands out.

## Wrong guesses

- *That the experiment's 0.36 would carry over.* It counted only followers, in batches of 400, with the table filled beforehand. The benchmark counts six nodes, in batches of at most 96, from a cold start.
- *That falling back to tasks would be rare.* On a busy machine it was up to half of all reads, first because a batch outlasted its turn, and then because of pauses.
- *That reads at once would help lists.* Admission is a small part of one. The table is their whole gain.

## Not built

- An encoder that writes a get straight to the frame. By the profile it would save under a tenth, for a second path.
- A cache of whole pages. The busiest tenants are written many times a second, so it would help only a benchmark with no writes.
- Entries made by writes, for records that nobody has read. They would spare this benchmark its first reads, and cost all six copies a miss of the processor's cache for each write.

**Not measured:** what writing through costs a write, and data that outgrows memory.
