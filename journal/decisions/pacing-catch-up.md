# Pacing catch-up: fixed against adaptive

2027-01-04

> Superseded by [A share of each round](a-share-of-each-round.md): neither the fixed pace nor the adaptive one was kept.

**Fixed** (last in 5628e87): the sender read its backlog at 16 MiB/s a node. No number is right, though. Once documents were packed, that one meant far more entries.

**Adaptive** (from 23bbcee, kept): the receiver paces, since it does the work and its clients feel it. It holds batches until their turn, and the sender's window does the
rest, so no signal has to cross the link. Ten times a second the pace rises by up to 4% or falls by up to 25%, by the share of clients' writes that took over 1.4 times
the usual 95th percentile. Re-seeds, undo and moves share the pace. Entries go unpaced as fast as the other region is writing new ones, so a backlog always shrinks.

| Two cores a node, three nodes a region, 300,000 to 400,000 events | Events a second, both regions | Write p99, steady and draining |
|---|---|---|
| Fixed | 193,000 | 10 and 573 ms |
| Adaptive, three versions | 26,000, 26,000, 40,000 | 9 and 42, 11 and 32, 11 and 40 ms |
| Adaptive, no clients | 144,000, its start included | |

One run each, on a busy machine. The adaptive pace misses its goal of twice the steady p99 there: it steers by the 95th percentile, which a tenth of a second can measure,
and the 99th grew more. On the full-size cluster its first version gave 22.5 and 33 ms, at 49,500 events a second. [Another entry](../findings/figures-of-the-first-release.md) has the later figures.

**What was wrong at first.**

- *The least pace was a constant,* and backlogs are skewed: the busiest leader would have missed the target of five minutes. It is now the backlog at its largest
  over 220 s, between 2,500 and 24,000 a second. Below that, clients' comfort does not count.
- *What is usual was learned during the cut,* when a node applies half as much (2.7 ms against 4.5 ms). Every drain then looked painful, and sat at the least pace.
  Cuts now have an estimate of their own.
- *A heal passed for fresh writes.* The link delivered heartbeats from before the cut, the log's end then jumped, and the whole backlog went unpaced.
  A jump counts only between heartbeats that were sent close together.
- *A rise of 10%* overshot often enough to double p99 in the package's simulated pipeline.
- *Every stream read its whole window at the heal,* 32 MiB a node. The window for a backlog now starts at two batches, and doubles when the receiver runs dry.

**Later.** The least pace became what is left over the time that is left, so that the largest backlog inherits the pace of those that end. Its deadline is 250 s,
and it may reach 48,000 a second: by arithmetic the cell with the busiest tenant needs 28,000, which matters if one node leads all its shards.
[Draining a backlog](draining-a-backlog.md) has what an event costs.

**Later still.** The deadline lived in one leader's memory, so a new leader began the 250 s again: five seconds into a drain, a test read 0.5 s. The time spent and
the entries left now ride with each batch into the shard's state. Nothing tries to tell a handover from a cut. After any break the time spent is scaled by the
share of the backlog that is old, which gives back next to nothing after a handover, and next to all after a long cut.
