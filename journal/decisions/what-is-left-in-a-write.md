# What is left in a write

2027-01-08

**The problem.** After [the last work on it](the-write-path.md), the peak still took 10 cores on one machine, a saturated write 79 µs, and eight threads gave 1.5 times what two did. Overload lowered what was served.
The roofline is 25 µs for a write on six copies, which would be 0.6 cores at the peak.

**Where the cores go.** `benchmarks/cell/run -records 800000 -seconds 8 parts` offers the peak's writes and reads apart. These are one run each of `3d45016f` on 32 cores. The host was busier in the first two, by about a quarter.

| | Cores: the writes alone; the reads alone | Under the writes, a leader's rounds; packets to peers; switches, each second |
|---|---|---|
| 48 shards | 7.0; 3.6 | 320; 1,300; 6,200 |
| 6 shards | 5.6; 3.5 | 1,030; 2,900; 13,100 |
| 48 shards, one thread a node | 3.8; 2.9 | 210; 1,200; 1,000 |

So even with nobody to wake, the two parts take 6.7 cores, for a target of 5.2. On one thread the whole peak's write p99 was 0.7 s. A cheaper round mostly buys more rounds, since they follow the time of a commit.
Profiles with the kernel in them are flat: system calls are a quarter, and no function of ours has more than 3% to itself. The hottest of ours look a key up in a table, so we take them to wait for memory. These machines cannot count misses.

**How it was measured.** The machines share their hosts: `683973ad` took 116 µs or more for a saturated write on eight threads, where much the same code had taken 83. So compare only within a row.
*In turn* is one cluster on 32 cores whose switches changed every 3 s, five times round; its figures are medians. *A pair* is two small clusters side by side on crowded cores. Two of the same build agreed within 1% in cores.

## All together

`683973ad` and `c90f50b0`, which also has the day's work on the store, in turn on 32 cores, under one generator. **No must was shown to be met.**

| | Before | After | Must |
|---|---|---|---|
| The peak, on a quiet host: write p99, ms | 31.6, 22.8 | 15.9 | half of 0.1.0's, which was not run |
| Its server cores | 11.6, 11.7 | 11.7 | half |
| The same while the host withheld about five cores | 186 ms; 9.5 | 206, 356 ms; 9.5, 9.6 | |
| The most writes a second on eight threads, and µs for each (after: `5e8b5177`) | 93,000; 116 | 121,000; 94 | 65 µs |
| Served of 215,000 to 420,000 offered, in those runs | 74,000-93,000 | 114,000-121,000 | no less |
| On the busy host: the most on two threads, and in overload; the same on eight | | 74,000, 54,000-63,000; 92,000, 76,000-92,000 | 2.5 times |

## What was kept

| Change | What it gained |
|---|---|
| Large rounds use their buffers again (`7127a1a9`), as do batches and packets (`5fe5341c`). A commit that expired in its socket is refused unread (`f8af8d1e`) | Timed together, with 65,000 writes a second offered to two threads, three times: 160, 143, 128 µs fell to 138, 120, 115. A leader's garbage fell from 16 to 8.6 KB a write |
| Less garbage in compressing, decoding and the link (`9c54a7f6`) | Not timed apart. Those places had been a tenth of a leader's garbage at the peak |
| The link waits up to 20 ms, in place of 10, after an envelope with many small batches (`c90f50b0`) | In turn, with a fixed 20 ms, at 0.8 of the peak: write p99 from 11.8 to 9.2 ms, p50 from 4.5 to 4.1, and cores from 9.7 to 9.5 |

The first was why overload fed on itself. A buffer over 512 KiB was dropped after use, so once rounds were that large each grew its buffers from nothing. That was half of all that a leader then allocated.
The last has a price that we did not measure: by arithmetic it adds 5 ms to the mean lag of a busy cell, and 10 ms to a commit that waits for both regions.

## What lost

| Design | Result |
|---|---|
| Followers apply each shard only every 20 ms, unless a reader waits (`48bb12e7`) | We expected most from this. 12.2 cores against 12.0 in turn, and 2.27 against 2.29 in a pair. The cost is in each write, and not in each job |
| Any worker may take the loop's turns, so that a job and its answer wake nobody (`5e8b5177`) | 9.64 cores against 9.71 in turn, and 3% fewer in a pair. That does not pay for a subtler loop |
| The second follower gets its entries every 10 ms (`5e8b5177`) | 8.9 cores against 9.7, but write p99 of 13.4 ms against 11.8. A commit can no longer take the quicker of two followers |
| Before a batch of reads, wake a thread to watch the network (`5e8b5177`) | Go leaves none watching then. But the waits were the same, on 3% more cores |
| Followers' jobs share fewer workers (`5e8b5177`) | Within the noise |
| Apply on the loop; always two threads; rounds twice as long (`48bb12e7`) | 10.4, 10.3 and 11.2 cores against 12.0. The host spoiled that run's tails. Its best phases had a write p50 of 9.4, 6.6 and 6.2 ms against 5.2 |

**So half the cores is missed.** Each design that saved more than 3% did it by making writes wait, and their wait matters more.

**Eight threads are still bound by the one loop.** Two cells of four-thread nodes have what a loop for each half of the shards would have, with nothing shared. They served 170,000 writes a second where one cell of
eight threads served 121,000, at 112 µs against 94 (`5e8b5177`, one run each). That is the most that a second loop could gain, and it was not built.

**Two bytes written for each overwritten is missed** at a cell's share of the peak. A build that stored the outbox and the inbox without their documents shows the most that referring to the records could save
(`5e8b5177`). In a pair a node wrote 7.7 MB a second against 9.4, on the same cores. That would take 2.65 to about 2.2, and repair would lose a copy that it uses, so it was not built.
The other large part is that each sync writes whole blocks of 4 KiB, which adds about one block to a round of 3 KB. Blocks of 512 bytes would save most of that. But this disk's physical block is 4 KiB, and in a small
test a synced write then took 0.45 to 0.78 ms against 0.33 to 0.45.
