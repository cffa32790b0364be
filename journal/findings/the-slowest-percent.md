# Where the slowest percent of writes came from

2027-01-04

> Partly superseded by [Who leads a shard](../decisions/who-leads.md): one policy replaced the rule for slow nodes. Pebble has since been [replaced](../decisions/the-store.md) too.

**The problem.** The first commit that did the whole job, `baseline` (a494cd3), held the peak on 24
two-core machines with a write p50 of 17 ms and a p99 of 60 ms, on 21 server cores. That was with
8 million records: the full 60 million did not fit its disks. The target is 20 ms.

Every figure below is the peak's traffic on those machines, one run each. The machines are virtual,
share their hosts, and differ from each other, and from minute to minute, by a factor of two or three.
So only large differences mean anything. Runs of 20 s on little data were used to try things quickly;
[Another entry](earlier-figures.md) has the long ones.

## What a node's two cores were doing

They were 82% busy, and less than half of that was ours. A packet cost about 100 µs in all, most of
it in the machines' network tunnel, and there were 12,000 a second. Of our own part, compaction took
a quarter to a third, and Pebble's gets a fifth. An insert into the memtable took 1.3 µs: cache misses
cost several times what they do on an ordinary machine, because every packet empties the caches.

## What was tried

| Change | Write p50 / p99, ms | Kept |
|---|---|---|
| `baseline`, 8 million records | 17 / 60, and 22 / 69 | |
| Every batching gap doubled | 15 / 60 | in part |
| Tripled | 15 / 58 | no |
| Doubled, with four threads on the two cores | 17 / 90 | no |
| Reads board whichever batch leaves next; log files grow in zeroed strides; 0.8 million records from here on | 6.2 / 37 | yes |
| Flushes and compactions rest between stints (`internal/system/pace`) | 7.4 / 26 | yes |
| Huge pages for the memtables and the heap | 7.8 / 35 | no |
| Documents [packed once](../decisions/packing-documents.md) | 6.2 / 27 | yes |
| One thread | 8.4 / 89 | no |
| Four load machines instead of eight | 5.6 / 47 | |
| A slower runtime monitor, and three threads | 5.2 / 50 | no |
| A slow node gives up its leaderships, and clients read elsewhere | 6.0 / 21 | yes |
| The same with all 60 million records, for 50 s | 7.9 / 22.5 | |

The fifth row changes the amount of data too, so it overstates what the two changes gained.

## Wrong guesses

- **That it was the packets.** Going from 12,000 to 7,400 a second hardly moved p99. They set how
  busy a node is, but the tail was elsewhere.
- **That it was the disk.** Write p99 was three times read p99, which pointed at fsync. Syncs were
  in fact waiting for the file system's journal, because the log's files grew with every one, and
  mending that was worth having. But a sync then took 0.4 ms, and the tail stayed.
- **A least gap between syncs.** It made two fault tests fail, since a leader could then answer on its
  followers' syncs before trying its own failed disk. A sync is slow enough to space itself.
- **Idle priority for compaction** was designed and not built. A starved thread that holds a lock of
  the Go runtime stops every other, and on a busy machine that would be an election. Resting is portable, and cannot invert.

## What it was

With the code unchanged, p99 wandered from 27 to 47 ms. Timing each node's commits apart showed why:

| | Sync, p50 | Commit, p50 / p99 |
|---|---|---|
| 19 of the 24 nodes | 0.3-0.7 ms | 2.7-5.0 / 5-12 ms |
| Four more | 0.4-1.0 ms | 3.4-6.1 / 8-24 ms |
| One | 4.3 ms | 19 / 56 ms |

That one machine was about three times slower than the rest, so the same load saturated it. It led 4%
of the writes, and the slowest 1% were all its own. No saving of CPU would have hidden that.

A commit needs its leader and either follower, and a read needs any copy, so the design can do
without a slow machine altogether. Nodes now tell each other how long their syncs take to come
round, and one that is 2.5 times slower than a peer hands over its groups (`replica/speed.go`). The
client passes over a copy that answers half as slowly again as another (`client/speed.go`).

The first version kept leadership away for a minute. The simulator's fault tests rightly refused
that after a disk had been slow for a moment, so a node is now tried again after two seconds, and
four times later after each relapse. Averaging over 4 s instead of 1 s gave 49 ms in the one run tried.
The longer runs that followed gave 29 to 40 ms, on other machines and with five clusters sharing their hosts, so 22.5 was a good day.
A handover is not free: far writes in flight wait for the twins to meet again, which shows at p99.9.
