# Where a write waits, and why its p99 is not halved

2027-01-10

**The question.** At the whole peak on one machine, the median write takes 5 to 6 ms with twenty cores idle, and a lone write takes 0.7. Where does the time go?

**How it was measured.** A leader now adds up its writes' stages by how long each write took in all, and `benchmarks/cell` prints them. The figures are from `99a1affb`, which is in the history only.
It has [giving way](../decisions/giving-way.md), and switches that one cluster took in turn, for 2 s each, twice round. The machine had 32 virtual cores and one disk, and 800,000 records. In one run of three its host withheld much time; that run is left out.

| Mean ms | The whole peak: the middle fifth | The slowest 1% | A cell's share, with up to two threads a node: the middle fifth | The slowest 1% |
|---|--:|--:|--:|--:|
| Compressing, and waiting for the loop | 0.57 | 0.92 | 0.08 | 0.19 |
| Admission | 0.03 | 0.05 | 0.01 | 0.01 |
| Waiting for a round | 1.06 | 2.38 | 0.31 | 1.01 |
| Until the leader knows of its own sync | 1.28 | 2.46 | 0.52 | 1.73 |
| From then until it knows of a follower's | 1.28 | 2.66 | 0.35 | 1.30 |
| Waiting for a worker | 0.44 | 0.92 | 0.11 | 0.25 |
| Applying | 0.06 | 0.08 | 0.04 | 0.07 |
| Waiting for the loop, and answering | 0.49 | 0.81 | 0.09 | 0.25 |
| **At the leader** | **5.2** | **10.3** | **1.5** | **4.8** |
| The client's p50, and its p99 in each turn | 5.8 | 14.5, 11.6 | 2.8 | 6.7, 5.7 |

The client's figures also have the generator's delay, the client's gap and both sockets. Those were not timed apart. The limit is about 1.1 ms: a lone write, and half of the shortest round that a sync of 0.5 ms allows.

**No stage makes the tail.** The slowest writes take about twice as long in every stage. Two things lengthen them all.

- **The leader's loop is 84% busy,** with 12,500 writes a second of its own and as many from the link. A write crosses it five times, and waits about 0.5 ms each time.
- **Six logs share one disk,** which takes some 2,300 syncs and 230 MB a second. A sync takes twice what it does at a quarter of the load.

## What is on the loop

By `perf`, at 7,500 writes a second a leader, on 48 shards. That was 52 µs a write. At this rate nearly every write has a Raft entry to itself.

| Part | Share |
|---|--:|
| etcd's Raft, which also makes over two fifths of the leader's allocations | 18% |
| Our turns, the log and the packets to followers | 25% |
| Admitting and proposing a write | 16% |
| Showing a job's result, and answering | 19% |
| The link: batches, beats, and writes from the other region | 16% |
| Ticks and the rest | 6% |

No step in those has over 3% to itself. So there is no one thing to move off the loop, and to go round Raft for steady groups would save about a quarter at most. That would be a second way to commit, and was not built.

## Two designs

**Fewer hand-overs and threads** is [what was kept](../decisions/giving-way.md). **Three loops a cell,** with each node leading a third of its shards, lost.

| | One leader | Three |
|---|---|---|
| The whole peak: write p50; p99 in each turn, ms | 5.8; 14.5, 11.6 | 5.5; 11.1, 10.8 |
| The busiest loop | 0.84 | 0.54 |
| A typical write's waits for the loop and a worker, outside replication, ms | 1.5 | 0.8 |
| Syncs a second in a cell | 1,190 | 2,600 |
| Server cores | 10.3 | 12.5 |
| The most updates a second on eight threads, in one run each | 78,000 | 121,000 |
| Served in a heavy overload | 62,000 to 65,000 | 66,000 to 69,000 |

The disk and the rounds take back most of what the loops give, for a fifth more cores. A full cell would serve 1.5 times as much, which by arithmetic is about 2.3 times what two threads do.
But only a cell that is full wants it, and [to move leadership for load](../decisions/who-leads.md) lets a caller cause elections when the cell is busiest. So **eight threads still give about 1.5 times what two do.** That ratio was not measured again.

## What else did not help

The default's p99 was 11.6 and 14.5 ms on the whole peak, and 5.7 and 6.7 on a cell's share. Rows with a star are from the run that the host spoiled.

| Setting | Result |
|---|---|
| Rounds of 2 ms, in place of 1.25 | 9.6 cores against 9.8 to 10.4, a median 0.3 to 0.7 ms longer, and the same p99 |
| Two threads a node* | 9.0 cores against 10.9, and a median of 9.2 ms against 6.5 |
| The loop locked to one thread* | It was 77% busy against 83, on no fewer cores |
| One worker for all of a round's jobs* | The waits before and after applying rose from 1.05 ms to 1.6 |
| Reads give way every 250 µs too | A p99 of 6.0 and 6.5 ms on a cell's share |
| Checkpoints write back 128 KiB at a time, and not 512 | 6.2 and 6.4 there |
| A timer slack of 1 µs, so that a thread steals a goroutine sooner | Within the noise |

**Not built.** Applying before the commit would save two crossings of the loop, but a state machine cannot take back a job. Syncs that overlap cannot help on a disk that flushes one at a time.
To grow the log ahead of its writes would spare one sync in twenty a wait for the file system's journal, but only until the log first reuses its files, at 256 MiB.
