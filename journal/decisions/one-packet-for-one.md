# One packet for one

2027-01-10

**The problem.** At the peak on 2 x 12 two-core machines, a leader took 1,500 to 2,200 packets a second and sent 2,600 to 3,900, nearly all with its eight clients, for 3,100 writes and 1,000 to 2,000 reads with fresh tokens.
At about 90 µs each that was a third of its time. Three things made packets that carried almost nothing:

- A read with a fresh token was answered at once, in a packet of its own between two rounds. At the client it also took a place in the followers' timetable, and left apart from the writes.
- A follower's late answers, and a leader's answers to writes that had crossed the link, each left alone.
- Linux acknowledges the second of two packets in a row with a packet of its own.

## The rule

Both ends take turns. A node that asks for a gap of 1.5 ms or more sends a client one packet for each that it gets. Without that credit, answers to writes wait for up to a gap, and late reads for up to two.
Reads at a leader ride with the next round. A caller that waits for each answer is never held, and nor are 16 answers.

At the client, a batch that follows an unanswered one takes two places in the timetable, and one that is within half a gap of its time leaves when an answer comes. Reads for the leader go by the writes' timetable.
A pool of workers that all wait is spared the second gap. Without that, eight writers made 1,090 puts a second against 1,310 before and 1,340 with it, in turns of 300 ms on four full cores.

| Option | Verdict |
|---|---|
| A client sends only after an answer | Not built. A leader begins its next round as it answers the last, so such a batch would just miss it, and each write would wait for a round more |
| Writes ride with the reads, and a follower passes them on | Not built. With eight clients, the followers' own calls to the leader would be about as many packets as they save. It should pay with hundreds of clients, for two read gaps on each write |
| Wider gaps | [Tried](one-rule-for-gaps.md). With eight clients the curve is flat |

## Results

Eight client processes, 5,000 writes and 20,000 reads a second to one cell a region, and every node told that it had 0.6 of a core to spare. TCP's segments a second on the clients' connections, one run each:

| | Leaders, in; out | Followers, in; out |
|---|---|---|
| Before | 2,190, 2,052; 1,526, 1,560 | 1,210; 1,222 |
| After | 1,783, 1,737; 1,277, 1,336 | 912; 907 |

That is 17% fewer at a leader and 25% at a follower. At 3,000 writes and 6,000 reads it was 9 and 15%. The median read waited 0.6 ms longer. The four cores and the disk were shared, so the writes' waits say nothing.
