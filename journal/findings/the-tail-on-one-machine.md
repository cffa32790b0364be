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

## After the other changes

`benchmarks/cell/run -seconds 12 peak` on the same kind of machine, three times in turn. Each commit ran its own generator, and so its own client. Nothing was missed, and no answer was wrong.

| | `af4c072f` | `bdffeac2` | Ratio of medians | Target |
|---|---|---|--:|--:|
| Write p99, ms | 93.7, 18.4, 11.4 | 17.4, 14.5, 19.6 | 0.94 | 0.5 |
| Write p50, ms | 6.9, 5.5, 4.7 | 6.8, 5.8, 5.8 | 1.06 | |
| Read p50, ms | 4.1, 3.8, 3.7 | 2.1, 2.2, 2.1 | 0.56 | 0.5 |
| Read p99, ms | 13.3, 9.6, 9.3 | 7.7, 7.5, 7.4 | 0.78 | 0.5 |
| Server cores | 11.5, 11.2, 11.9 | 10.5, 10.7, 10.6 | 0.92 | 0.6 |
| The generator's cores | 6.3, 5.3, 5.5 | 6.6, 6.6, 6.6 | 1.2 | |

Every target is missed, and writes show no gain. The generator takes about as much more as the servers take less.
