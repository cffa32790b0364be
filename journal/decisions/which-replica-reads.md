# Which replica reads

2027-01-10

**The problem.** In a drain on 2 x 12 two-core machines, up to 6% of reads were refused, and 24% with little skew and one region down. Hosts took up to 45% of some machines' time.
Those followers refused reads while the other follower of their cell was 20 to 30% idle over the same ten seconds.

Reading the client showed three faults. None was isolated on those machines.

- **All clients chose alike.** Each left a follower once it was half as slow again as the other. Eight of them saw that together, swamped the other, and came back together.
- **The leader helped only once both followers had been slow for half a second,** and then with every read. But a follower that gets no reads soon stops counting as slow.
- **A read that was shed waited 200 ms, and spent the budget for retries,** even if its cell had room.

## The choice

A batch's follower is drawn by the inverse square of its burden: how long its reads have lately taken, times the answers that it owes, less those that have long waited for a token. The slowest read of each packet is what is timed, since hot records hid the others.
The leader joins the draw once no follower is quicker than its handicap, which is 10 ms, or 30 if its machine is full. A read that is shed goes at once, and for free, to a replica that has served reads in the last
quarter second and shed none. If all shed, nothing is retried that was not before.

The rules were compared in a throwaway model: eight clients with a batch every 8 ms, and two followers of 30,000 reads a second, whose hosts take a random share every 100 ms. They refuse what has waited for 100 ms.
It has no leader and no retries. The figures are the median wait in ms, and the share refused.

| Reads a second; mean shares stolen | As it was | The one that owes less | The lesser burden | **Drawn** |
|---|---|---|---|---|
| 37,000; 5 and 5% | 3.5; none | 3.5; none | 4.2; none | 3.5; none |
| 37,000; 35 and 5% | 4.9; 0.74% | 4.1; 0.61% | 6.1; 0.33% | 4.2; 0.49% |
| 45,000; 35 and 5% | 11.1; 2.6% | 8.1; 2.0% | 10.0; 1.8% | 7.0; 1.6% |
| 37,000; 35 and 30% | 10.5; 5.5% | 7.2; 4.2% | 8.9; 4.2% | 6.9; 4.5% |

So the choice of a follower removes at most two fifths of the refusals. The rest need the retry, the leader, or [cheaper reads](reads-that-never-wait.md). No rule helps a cell whose three machines are all full.

## What lost

**Each tenant's reads to one follower,** with twice the gap, so that the packets stay as many. Each follower then has half the records to keep, and unpacks half as many after writes.
With one region doing this and the other not, in one run with 2.5 million records and 1,500 MiB a node, the work on reads fell by 11% and the followers' CPU by 6%.
But a read waits twice as long for its batch, a busy tenant unbalances its cell, and nothing can go around a slow host. [An earlier trial](cheaper-reads.md) had kept the gap, and lost by its packets.
