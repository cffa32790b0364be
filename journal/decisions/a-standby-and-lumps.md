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
  If the follower had answered, the leader's own disk is to blame, and both followers get every round for 100 ms.
- **Lumps.** A busy leader tells of commits every 20 ms, and a follower applies all its groups when it is told.
- **No heartbeats of Raft for steady writes.** A follower used to drop its answer to news of a commit. The leader then never learned that it had the news,
  and sent each group that had been written a heartbeat, to both followers, ten times a second. The answer now rides with the next packet,
  and a heartbeat goes only to a follower that is 100 ms overdue.
- **Readers.** Of the peak's reads 8% carry their tenant's newest token, and a hot tenant's is always fresher than a lump. A follower at which such a read
  waits asks its leader to hurry, for 5 ms. That alone would end lumps at the peak. So the Go client sends a read with a token to the leader,
  for 30 ms after it has written that tenant. Callers by HTTP whose reads follow their writes that closely get about the old costs.

No format changes. The request to hurry is an empty batch, which the previous release ignores.

## What it gained

Two clusters ran side by side on four crowded cores, with 12 shards and a log that did not wait for its disk. With 3,000 writes a second alone they took
1.45 cores before and 1.30 after. At a tenth of the whole peak they took 1.54 and 1.47. That is one run each.

## What it costs

- An acknowledged write is on two disks, and not three, for up to 20 ms longer.
- A read without a token may be 25 ms staler. So may one that waits for the other region: the benchmark's lag rose by 8 to 10 ms at the median.
- A standby's log is shorter, so it cannot succeed a dead leader. The other follower now campaigns as soon as it has refused the standby its vote.

## Wrong guesses

- **That frequent rounds should be the sign of a busy leader.** A lone caller makes those too, and gains nothing. Stories that write in a loop and then read
  at a follower showed it. Lumps now begin only when rounds that several proposals share come 100 times a second.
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
