# Reads that never wait

2027-01-10

**The problem.** A read at the peak took a follower 11 µs, where [a hot get](reads-from-one-table.md) had been taken for the usual case. It is not.
Every write reaches each follower, but only a quarter of the reads do, so a quarter of those find their record just written. And at full size the table of hot records has a twentieth of them.

On two-core machines it was worse. Once one read of a file in 16 missed the kernel's cache, every read that the table lacked was decoded again, admitted, prefetched by a task, read again and sent in a second packet.
That took 19% of a follower, though only one or two reads in a hundred needed the disk.

## The design

- **Every read is tried at once, promptly.** It takes what memory and the kernel's cache have, and ends with `ErrWouldWait` at the first thing that they lack. Only such a read goes to a task.
  So no stream waits for the disk, and nothing guesses whether it would. The 256 hits a second that look for damage still wait.
- **A run looks ahead through its misses too** ([lookahead.go](../../internal/core/shard/reads/lookahead.go)): the page, the guides, the run of keys and the tenant's dictionary. The read then uses the key, hash and page that this found.
- **A record that was just written is unpacked from the table,** with no look at the memtables. Its new form is kept only if the entry still has the same bytes.
- A hint takes no lock. A view has the gist of its state. A usual get is decoded in one pass, and a busy tenant's token is spelled once.
- The client keeps calls under way in slots, and hands spent ones back a batch at a time. In the generator's profile `sync.Pool` then fell from 6% to 2%. That came after the table below.

## Results

`4a0a43db` and the same with these changes and [the draw of a follower](which-replica-reads.md), in turn on 32 virtual cores. The get and the list ran side by side, on 18 and 14 of them. No answer was wrong, and none was missed.
The host withheld 19, 4 and 24 s of the cores' time from the old runs, and 6, 3 and 41 s from the new. **So only the middle figures are a fair pair.**

```sh
cell="benchmarks/cell/run -memory 4GiB -tenants 10000 -records 400000 -seconds 4"
$cell peak; $cell -rate 600000 get; $cell -rate 60000 list
```

| | Before | After |
|---|---|---|
| The peak: read p50, ms | 2.77, 2.21, 3.07 | 1.82, 1.81, 3.49 |
| Read p99 | 10.1, 9.0, 10.5 | 6.2, 6.1, 11.1 |
| The generator's own delay at p99 | 4.2, 4.1, 4.8 | 2.7, 2.7, 4.9 |
| A follower's cores | 1.47, 1.39, 1.57 | 1.36, 1.32, 1.51 |
| The generator's cores | 7.65, 6.98, 7.23 | 7.10, 6.63, 6.77 |
| Thousands of gets a second, of 600 offered | 477, 578, 503 | 600, 600, 596 |
| A get, µs | 7.7, 6.0, 7.2 | 5.5, 5.6, 6.0 |
| A list of 20, µs | 134, 62, 69 | 56, 56, 64 |

**By itself,** each set of changes ran in one region while the other had the old build, under one generator. The figure is the ratio of their samples in streams and tasks, from one run each on four crowded cores,
with 2.5 million records and 1,500 MiB a node. Two regions of one build gave 1.00.

| Changes | Traffic | Ratio |
|---|---|---|
| Looking ahead, the gist, decoding and tokens | The peak's mix | 0.95 |
| Those and prompt reads | The same, with part of the files evicted | 0.86; tasks fell from 41% to 11% |
| The same | Hot gets | 0.85 |
| And the page found in steps | Zipf 0.5, from the kernel's cache | 0.92 |
| All so far | Lists | 1.00 |
| And a page with fewer allocations, and each record parsed once | Lists | 0.93 |

## What stands in the way

**A get's 0.4 of `af4c072f` is missed.** It was 0.68, and these changes take off about a tenth. With little skew, the work on reads is now, in percent:

| `pread` | Decoding the document | Its dictionary | The index, and looking ahead | Lists, with their part of those | Sending; receiving |
|---|---|---|---|---|---|
| 12 | 10 | 6 | 12 | 10 | 10; 7 |

No other part has 6%. The time in `pread` is the kernel's own misses, in the file, its tree of pages and the page, which no hint of ours can reach. A hit of the table has no part over 4%, and we take it to be bound by its instructions.

A get's wait at the peak was timed by stage before these changes (`49e877e5`), on one machine's clock. The medians of two runs, in ms:

| The generator's delay | In the client's queue | Until the node takes its batch | Served, and back | Delivered |
|---|---|---|---|---|
| 0.33, 0.34 | 0.15, 0.14 | 0.64, 0.74 | 0.67, 0.70 | 0.13, 0.14 |

A lone read takes 0.2 in all. So the gap is a small part. One process sends each follower 75,000 reads a second, which kept that connection's one goroutine about 80% busy. Each microsecond that a read saves therefore shortens the queue by more than its share.

| Option | Verdict |
|---|---|
| Each tenant's reads to one follower | [Built, and lost](which-replica-reads.md#what-lost) |
| Mapping the segments | Not built. It would save most of `pread`, but a page fault holds a thread that Go cannot take back, and a node mostly has one |
| Decoding in vector instructions | Not built. By a count of instructions it would save 2 to 3% of a follower, for a second decoder |
| A cache of pages | Not built. At the peak, the records of a list are written many times for each time that it is read |
| Two connections to a follower that one client keeps busy | Not built. It should shorten the wait of this benchmark, and of no fleet |

**Wrong guesses.** That fetching a dictionary early would speed up decoding: it is bound by its instructions, and did not change. That overlapping all of a miss's pointers would halve it: with little skew a get itself fell by a quarter, and looking ahead took back over a third of that.

**Looked at again at `09e76b8f`,** with `perf` on a follower that served only gets: no function had over 5.2% to itself, and the kernel had 18%. Of a list, sending was 18% and copying 11%, in no one place over 3%. Nothing more was built.
