# The write tail on one machine

2027-01-10

**The question.** The slowest writes often overlap a checkpoint or the training of a dictionary at their leader. Would the p99 halve if those were out of the way?

**How it was measured.** Commit `8e6ee04c`, which is in the history only, has switches that each take one suspect away, and counts the slow observations of each stage at the leaders.
Its `benchmarks/cell/causes` offers the whole peak for 10 s, on 1.5 million records. The machine had 32 virtual cores and nothing else to do, but its host withheld 2 to 48 core-seconds from each pair of trials. This was before the gaps, the reads and the followers changed.

| Setting | Write p50, ms | Write p99, ms | Syncs over 2 ms | Waits for the loop over 2 ms |
|---|---|---|---|---|
| As it was | 6.2, 7.2 | 27.9, 18.3 | 10, 16% | 4.1, 6.5% |
| Files in memory | 5.0, 3.8 | 12.7, 9.0 | 0.7, 0.2% | 3.4, 0.9% |
| At least four threads | 5.7, 6.0 | 12.8, 13.2 | 7, 9% | 1.8, 2.6% |
| Both | 6.2 | 14.9 | 2.2% | 8.2% |
| No training | 9.5 | 21.9 | 32% | 9.6% |

**What it shows.** Little for certain, since there are one or two runs of each and the host decided much.

- The p99 was 2.2 to 2.6 times the median in seven trials of eight. So the whole distribution is slow, and not only its end.
- The disk that six nodes share is the largest single cause. That says nothing of separate disks.
- Training did not show. A load brings its dictionaries with it, and a profile of the peak has no training in it.
- Four threads at least may help while cores are to spare. The trial with both settings speaks against that, so it needs more runs.

**What failed.** The switch that stops checkpoints gave them a share of memory so large that the cluster did not start. So checkpoints were not timed. At the peak they take 3 to 4% of a node's
processor time, and 13% of a follower's when it only writes.

**Nothing was changed.** Checkpoints already rest after 400 µs, write back in steps, and give up their thread for a sync.
