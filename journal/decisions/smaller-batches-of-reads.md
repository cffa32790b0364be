# Smaller batches of reads, and what is left of the tail

2027-01-08

**The problem.** At the peak on one machine, `25bedfdd` had a write p99 of 14 to 17 ms, though a leader's stages add up to 3 or 4. Its read p99 was 17 to 19 ms, though a get takes 10 µs.
A conditional write waits for its read, so slow reads are in the writes' tail too.

**The roofline** is [as before](the-write-path.md): 0.7 ms for a lone write. Profiles are still flat. No function of ours has 4% to itself, system calls have 15%, and the scheduler 4%.

**How it was measured.** One cluster on 32 virtual cores held 800,000 records, and changed its switches every 1.5 s (`f1b2df23` has all but the client's). Each figure is the median of three or four such slots, and each row has three runs.
The hosts are shared. Two of three sets of runs were spoiled because the host withheld many cores, and one design's write p99 varied twofold within a run.

## What was kept

By arithmetic, a client with 150,000 reads a second for a region put some 450 in a batch, which a node takes 4 ms to serve. One follower also used 1.7 times the other's CPU.
We take the cause to be that reads which came while a batch was being encoded waited for its lock, and so began the next batch at the same node.

| `6fef4f1c` | Read p99, ms | Write p99 | Server cores |
|---|---|---|---|
| Before | 19.1, 29.7, 16.3 | 18.0, 26.7, 14.7 | 12.2, 12.3, 11.5 |
| A batch stops drawing reads once it is being encoded | 13.2, 14.7, 15.8 | 13.2, 14.2, 19.7 | 12.0, 12.0, 11.7 |
| And one of 192 requests leaves at once | 10.8, 11.2, 12.2 | 12.3, 14.9, 17.8 | 12.2, 12.2, 11.9 |
| **Or one of 96** | **10.2, 10.8, 8.1** | 15.3, 17.7, 13.1 | 12.3, 12.0, 11.9 |

The gain for writes is within the noise. A node that [asks for a gap](gaps-follow-the-machine.md) of over 2 ms still gets the large batches (`48aa4b31`), since packets are what fills a two-core machine.
The change was not timed on such machines.

## What lost

| Design | Result |
|---|---|
| A second pass of the loop's own events, with the sending of answers among them (`afca4bd1`) | In two quiet runs the median write fell from 5.9 and 5.1 ms to 5.3 and 4.8, on 1 to 4% more cores. The p99 went from 12.3 and 10.6 to 11.0 and 10.6. On a busy host it was 13 to 19% worse in all three runs |
| Callers' events before the timers, so that their writes catch the round (`f1b2df23`) | Write p99 of 27.4, 15.6 and 12.0 ms, against 20.9, 12.3 and 10.6 |
| Rounds half as long again (`f1b2df23`) | 1 to 4% fewer cores, but 45.6, 14.0 and 27.7 ms |
| At least seven threads (`f1b2df23`) | 3% more cores, and 31.8, 18.1 and 18.0 ms |
| Unpacking with fewer branches (`ca537642`); with constant shifts (`fd1391a9`) | Up to 5%; up to 6% of unpacking, which is 8% of a follower. Separate processes differed twofold, so the three took turns in one |

## A wrong guess

We looked for the tail in the order of the loop's work. But slow writes come in bursts, and the worst tenths of a second were mostly **the generator's own collections.** It collected every 4 to 8 s, and each time up to 1,800 writes took over 11 ms.
That is about a hundredth of them. `benchmarks/cell` now gives it a sixteenth of the machine's memory (`ad471bed`), which flatters every build alike, so its p99s cannot be set beside earlier ones.
A leader's collections, about every 7 s, coincided with bursts of up to 1,200 more. Other bursts were not traced. More room for a large node's garbage is the thing to try next.

## The targets on one machine that are still missed

`b935b9e5` and `59cbc9ed`, which is 0.1.0, ran in turn. The peak had 3 million records, and this commit's client drove both builds.
The host was busy in the later runs of gets, lists and writes. Bytes were counted at `0a3757d6` on four crowded cores, and PostgreSQL was compared on five.

| | Must | Now; 0.1.0 | The second design | The measured reason |
|---|---|---|---|---|
| The peak's write p99, ms | half | 12.2, 13.0, 13.2; 19.1, 32.8, 26.0 | [Other orders of the loop, rounds and threads](#what-lost) | The leader's loop is 77% busy, a sync takes 1.1 ms to come round, and collections make bursts |
| Its cores | half | 12.3, 11.9, 12.1; 11.4, 11.0, 10.3 | [Later applying, a lazy follower, fewer threads](what-is-left-in-a-write.md#what-lost) | Shorter waits take twice the rounds. Even on one thread a node the parts take 6.7 cores |
| A get, µs | 4 | 7.4, 12.1, 13.6; 8.8, 20.7, 19.0 | [A follower for each shard; overlapped lookups](cheaper-reads.md#why-the-targets-are-missed) | It is spread over many lookups, and no part is a quarter |
| A list of 20, µs | 50 | 78, 104, 111; 84, 141, 150 | [Two other decoders](#what-lost) | Of a follower that serves lists, unpacking takes 26%, the store 28% and sending 11% |
| A write, µs | 65 | 71, 106, 108; 114 in one run | [One job for a batch's commits](the-write-path.md#why-writes-still-do-not-scale) | That took 62 µs, but only with no accounting by tenant |
| Eight threads over two | 2.5 x | Not measured; 1.5 at `86856c66` | The same, and [two cells in place of two loops](what-is-left-in-a-write.md#what-lost) | The one loop takes 17 µs a write, and is full |
| Bytes written for each overwritten | 2 | 2.17, 2.04, 2.27; 3.76, 3.93, 3.92 | [Logs without documents; smaller blocks](what-is-left-in-a-write.md#what-lost) | Each sync writes whole blocks, and repair uses the logs' copy |
| CPU over PostgreSQL's | 0.25 | 0.74, 0.71, 0.75; 0.74, 0.75, 0.76 | [One thread; longer rounds; a profile-guided build](one-thread-and-a-cheaper-clock.md) | At a tenth of the peak an operation takes 76 µs, twice what it does in the peak's larger batches |

Data ten times memory was not measured again. It [took 1.4 to 1.55 times the cores](reads-from-the-disk.md#results), for a target of 1.5.
