# A standby, and applying in lumps

2027-01-10

**The problem.** Over half of a write's cost was paid for each round, packet or group. On two cores, at a cell's share of the peak,
a leader sent 1,760 packets a second to its peers, and each follower made 590 syncs and some 8,000 switches of context, for 6,250 writes.
The roofline is 25 µs for a write on six copies. It took 130 at 80,000 a second, and over twice that at a cell's real rate.

## The design

- **A standby.** A commit needs the leader and one follower. The other gets each group's entries as one append every 20 ms, with their commit index.
  Raft is not changed, and sees only a slow network.
- **A hedge.** An entry that is uncommitted after twice the usual time goes to the standby at once. The follower that was last late is the standby,
  so a dead or slow one delays one round. In the simulator that write takes 5 to 6 ms, where the slowest usual one takes 3.
  If the follower had answered, the leader's own disk is to blame, and both followers get every round for 1 ms, and four times as long each time that the next commit is late too.
- **Lumps.** A busy leader tells of commits every 20 ms, and a follower applies all its groups when it is told.
- **No heartbeats of Raft for steady writes.** A follower used to drop its answer to news of a commit. The leader then never learned that it had the news,
  and sent each group that had been written a heartbeat, to both followers, ten times a second. The answer now rides with the next packet,
  and a heartbeat goes only to a follower that is 100 ms overdue.
- **Readers.** Of the peak's reads 8% carry their tenant's newest token, and a hot tenant's is always fresher than a lump. A follower at which such a read
  waits asks its leader to hurry, for 5 ms. That alone would end lumps at the peak. So the Go client sends a read with a token to the leader,
  for 30 ms after it has written that tenant. Callers by HTTP whose reads follow their writes that closely get about the old costs.

No format changes. The request to hurry is an empty batch, which the previous release ignores.

## What it gained

`8e5ca28c` and `38f98296` ran in turn, three times, on a quiet machine with one disk. Each node had two cores, and the load was a cell's share of the peak:
`benchmarks/cell/run -cores "0-1 2-3 4-5 6-7 8-9 10-11" -shards 12 -scale 0.25 -records 100000 -tenants 10000 -seconds 8 peak`. (It later turned out that `-cores` then limited only the threads.) With 12 shards none rests, so this is the gain of this page's design alone.

| | Before | After |
|---|---|---|
| Server cores | 4.61, 4.39, 4.42 | 4.22, 4.30, 4.21 |
| A leader's; a follower's, medians | 0.88; 0.66 | 0.98; 0.57 |
| Write p99, ms | 9.8, 8.4, 8.1 | 6.9, 6.5, 7.5 |
| Write p50, ms | 3.7, 3.1, 2.9 | 2.8, 2.8, 2.8 |
| Read p99, ms | 10.4, 3.5, 3.7 | 3.3, 3.4, 3.3 |
| A leader's rounds a second | 740, 870, 930 | 1,020, 1,050, 1,010 |

So it takes **0.95 of the cores, at 0.83 of the write p99.** A commit became quicker, and rounds follow that, so the leader spent part of the saving on more of them. It also serves the reads with fresh tokens now.
With writes alone, two clusters side by side on crowded cores took 1.45 and 1.30 cores, in one run. The standby and the lumps of applying were not timed apart.
Neither the whole peak nor 80,000 writes a second was measured afterwards.

## What it costs

- An acknowledged write is on two disks, and not three, for up to 20 ms longer.
- A read without a token may be 25 ms staler. So may one that waits for the other region: the benchmark's lag rose from 51 to 57 ms at the median, and from 64 to 89 at p99.
- A standby's log is shorter, so it cannot succeed a dead leader. The other follower now campaigns once it has refused the standby its vote.
  In the simulator an election takes 75 ms longer on average without that rule, if the standby was to try first. The rule saves 17 ms of that at most, even in a stronger form that we took out again, and could go.

## Wrong guesses

- **That frequent rounds should be the sign of a busy leader.** A lone caller makes those too, and gains nothing. Stories that write in a loop and then read
  at a follower showed it. Lumps now begin only when rounds that several proposals share come 100 times a second.
- **That a slow sync of the leader's should end lumps for 100 ms.** At a thousand rounds a second one comes about that often. In the runs above a standby made some 380 syncs a second, and not 50,
  and we take this to be why. With the short relief it made about 90, in one crowded run with no disk. The runs above were not repeated.
- **That a follower could always put applying off.** It judges its memory and its disk by what it has applied, and two tests of those bounds failed.
  It now applies at once while either is short.

## What was not built

| Design | Why not |
|---|---|
| Keeping Raft from making the standby's messages, by a window of one | The window is the same for both followers, and would stop a hot shard's rounds from overlapping |
| Hiding commit indexes from the first follower's Raft until the lump | It would save about 14 allocations an entry on one copy of six, which we reckon at half a percent |
| One Raft group for a cell | One shard in place of 48 had saved a fifth, which bounds it. Every rule about old disks, repair and moves is a group's |
| A second loop for a leader | [It would gain 1.4 times at most](what-is-left-in-a-write.md). So **eight threads still give about 1.5 times what two do;** that was not measured again |

## Where the rest goes

By `perf`, on all six nodes, at 22,000 updates a second on four crowded cores, with a log that did not wait for its disk. It was 142 µs a write.

| Part | Share |
|---|---|
| Applying, of which reading the old record is 5 and the memtable 5 | 30% |
| Checkpoints and compaction | 16% |
| Raft, its log and its packets | 16% |
| The leader's loop, for admitting and answering a write | 12% |
| Reading, checking and compressing requests | 11% |
| The link, timers, the scheduler and the collector | 15% |

System calls are 9% of it all, allocating 9% and copying 5%. No function of ours has over 2.5% to itself, and the hottest are first loads from memory.
So **the cost of a saturated write is no longer in rounds,** and the target of 0.65 is missed. Each of six copies decodes a write, sets four keys, and
later checkpoints them. A large gain needs fewer keys for a write, or followers that are sent finished checkpoints.

## Later: which follower stands by

On two-core machines, three cells each had a follower whose host stole half its time. Their leaders' mean replication was 7.2, 7.4 and 11.8 ms, where a sound cell's was 4.5, though a commit needs only the other follower.
The standby was the one that had last been late. So each hiccup of the quick follower put the slow one in charge, and the usual time for a commit soon became its own, after which it was seldom late.

A leader now times each follower's acknowledgements (`replica/ack_timer.go`). One that takes 1.5 times as long as the other stands by, and gets every round only while the other is late.
In the simulator, writes after the quick follower's pause took up to 8 ms for a while, and now at most 4.5. It was not timed apart on real machines.
