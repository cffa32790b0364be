# The peak on small machines, with dictionaries back

**The question.** One machine of 32 cores has memory for every record, and its packets cost little. So it cannot show whether 15 million orders again fit a node of 8 GiB,
nor where the cycles and the tail go on two cores with a real network. One cell a region, at a quarter of the peak, is the smallest cluster that can.
Whether the busiest of four cells holds the whole peak then takes all 24 machines.

**The first answer was no.** [It has since been held](#with-gaps-that-follow-the-machine). Every row is one run, on shared virtual machines whose network is a tunnel that takes their own cores. No answer was wrong.

| 90 s of the peak | Missed | Write p50; p99, ms | Read p50; p99 | Cores | Missed at twice the peak | Loading; a node's folder then |
|---|---|---|---|---|---|---|
| One cell, `ddda5ad` | none | 9.4; 28 | 6.0; 14 | 4.37 | none | 143 s; 4.9 GiB |
| One cell, `c9fd1ee1` | none | 10.9; 38 | 7.2; 18 | 5.11 | none | 152 s; 6.5 GiB |
| Full size, `ddda5ad`, just loaded | none | 24; 112 | 7.4; 41 | 20.5 | 8% | 162 s; 5.1 GiB |
| `7d816618`, just loaded | 5.8% | 54; 2,750 | 16; 620 | 22.6 | 52% | 165 s; 6.5 GiB |
| The same, restarted with its files in the kernel's cache | 3.0% | 36; 2,420 | 8.6; 500 | 22.1 | 40% | |
| `636df519` and more slots at the gate, likewise | 0.8% | 31; 557 | 7.1; 334 | 21.4 | 21% | |

At twice the peak the generators were late in every run, so that column shows little.

**What was seen.**

- A process gets about one of its machine's two cores. The rest goes to the network and to the host. So a tenth more work overloads the busiest cell, and in the last run only that cell's nodes refused reads.
- After the load the kernel cached 1.5 GB of the store, with 5 GB free. Misses were read past the cache, so it never filled. `03242671` mends that, but no run began cold afterwards. These machines also drop pages that are idle.
- In the last run each node wrote 16 to 32 MB a second to its disk, against 7 in the first. The cause is not known. The disks then also held the other commit's data.
- At one leader, only the wait for admission passed 250 ms. A guess is that the busiest tenant outruns its allowance when rounds are slow.
- The folder fell to 5.2 to 5.6 GiB once the load had left the logs.
- The gate's slots were not timed apart from the store's changes. On one machine with starved cores and no disk reads they gained nothing.

**What did not help.** One run took six settings in turn, 5 s each, and every one had a write p99 of 0.3 s or more.

| | Cores | Missed |
|---|---|---|
| As shipped | 21.9 | 3.3% |
| One thread; two | 16.4; 21.7 | 15%; 9.5% |
| Fewer hand-overs between threads | 22.0 | 5.0% |
| Rounds of 1.5 ms; of 5 ms | 22.0; 21.9 | 2.7%; 2.5% |

**The wrong guess** was that fitting in memory again would be enough, and that what halves the wait on 32 idle cores would help on two busy ones.

## The next question

What takes a node's other core: packets, their bytes, wake-ups or the disk? And how much of it is for reads, and how much for writes? On one machine none of those costs much.
One cell a region answers that, if it has the busiest cell's traffic and as many clients as the whole cluster has.
It is packets. So which gaps are best there, and do they hold the busiest cell's traffic?
And what is under way during the slowest writes: a collection, a checkpoint, or the host's other guests?
Do all four cells now hold the peak, and twice that, beside `ddda5ad`? That takes the 24 machines.

## With gaps that follow the machine

Two causes were found: clients' packets filled the machines, and a fixed window capped the busiest tenant when rounds were slow. [Their entry](../decisions/gaps-follow-the-machine.md) has each change.
Both commits then ran once on one set of machines, just loaded. No answer was wrong.

| | Missed | Write p50; p99, ms | Read p50; p99 | Cores | Twice the peak: missed; write p99; the generators' delay at p99 | Loading; a node's folder then |
|---|---|---|---|---|---|---|
| `7df6a1df` | none | 16; 57 | 8.5; 35 | 19.9 | 1.6%; 259; 3 | 149 s; 6.5 GiB |
| `ddda5ad` | none | 20; 66 | 6.6; 30 | 19.3 | 2.6%; 2,572; 774 | 155 s; 5.7 GiB |

These hosts were quicker than the first ones, by `ddda5ad`'s figures, and the code from before the changes did not run on them. So not all of the gain over the first table is the code's.

**Why the other targets are missed.**

- **The p99s.** The machines are still 56 to 80% busy, so hand-overs between threads wait for a core. Reads also wait for the wider gaps. Longer rounds and other numbers of threads were tried.
- **The cores.** A read takes 11 to 15 µs there before it is sent, and no part of that is over a sixth. [Overlapping its misses](../decisions/cheaper-reads.md) saved under 2% of a node. One thread saves 15%, but multiplies the write p99.
- **Twice the peak.** The busiest leaders had 6 and 7% of their time left, while the least busy node had 34%. Only reads were refused, and the conditional writes that needed them were missed.
- **The first 20 s** refused 0.02%, all reads. On one cell, followers then read the disk 600 to 3,300 times a second, since these machines drop pages that lie idle during a load.
- **The folder.** By arithmetic, over 2 GiB of it is the load's entries, which the logs may keep in an eighth of the free disk. The index's second copy was 0.4 GiB, and the reserve 0.25.
  **No second design was built.** A smaller window would shorten what the change feed can replay. Entries that share their records' bytes are the thing to try.

**The other leads.** Nodes wrote 7 to 9 MB a second. On one cell, stretches of 7 s reached 32, but the earlier steady 16 to 32 was not seen again, and stays unexplained.
The generators had been late because one goroutine sent 81,000 requests a second, which `3329e33a` divides.

## Three runs in turn

**The question.** One run of each cannot tell the code from the hosts. How does the release compare with `ddda5ad` in three runs on the same 24 machines, and what does a lone region with a machine down cost?

**The answer: no better at the peak, and better in overload.** `312544d2` and `ddda5ad` ran in this order, with both sets of data on the disks. Each first run followed its load.
The others followed a restart with the files in the kernel's cache, but for `ddda5ad`'s third. No answer was wrong, and nothing was missed at the peak.

| | Write p50; p99, ms | Read p50; p99 | Cores | Twice the peak: missed; write p99 |
|---|---|---|---|---|
| `312544d2` | 13; 88 | 7.2; 24 | 18.8 | none; 590 |
| `ddda5ad` | 12; 48 | 4.6; 24 | 18.3 | 1.2%; 2,589 |
| `312544d2` | 14; 87 | 7.3; 28 | 20.1 | 1.2%; 3,113 |
| `ddda5ad` | 17; 68 | 5.8; 32 | 19.8 | 4.6%; 2,621 |
| `ddda5ad` | 16; 54 | 4.9; 24 | 19.2 | 4.0%; 3,621, with generators late |
| `312544d2` | 16; 55 | 7.3; 25 | 20.0 | 0.09%; 492 |

| Missed | The second design | The measured reason |
|---|---|---|
| Half the p99s | Other rounds and numbers of threads, above | In the last run no write waited long for admission. A leader's intake, replication and wait to apply each passed 16 ms for up to 2 to 4% of writes, most where the host took most. Leaders were 70 to 82% busy. **Why the first two runs were worse than `ddda5ad`'s is not known** |
| 0.7 of the cores | One thread; [overlapped lookups](../decisions/cheaper-reads.md) | As above. Over half of a machine's busy time is in the kernel |
| Twice the peak | [Gaps that follow the machine](../decisions/gaps-follow-the-machine.md), and [sparing a full leader](../decisions/sparing-a-full-leader.md) | In the last run five leaders had a tenth of their time left or less. At the busiest, 2.8% of writes waited over 250 ms for admission, and none did elsewhere |
| The disk | [A smaller replay window](where-a-loaded-nodes-bytes-are.md) | Over a third is that window |
| Loading: 156 s against 135 and 150, after 149 against 155 | None | Not established. The generator keeps a fixed amount under way, and machines of eight cores loaded no faster with two thirds of their time idle |

### One region alone

`survivor.json`, with the loaded data's seed, then ran once on each commit. `ddda5ad` was loaded afresh, and had shorter first and last phases. No answer was wrong, and the generators were on time.

| Missed; write p99, ms | `312544d2` | `ddda5ad` |
|---|---|---|
| Steady | none; 116 | none; 81 |
| The 20 s after East's death | 14%; 594 | 4.6%; 3,736 |
| Alone | 10%; 344 | 11%; 2,703 |
| A machine is down for 40 of 60 s | 22%; 885 | 22%; 1,655 |

**Neither holds it.** The new code refuses almost only reads, where the old also refused a quarter of the writes. With the new, ten of West's twelve machines had 6 to 14% of their time left before the machine died.
The second design was [sparing a full leader](../decisions/sparing-a-full-leader.md), which is in these figures and was not timed apart. What is lacking is a cheaper read, or more machines.
