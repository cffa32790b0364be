# One rule for gaps

2027-01-10

**The question for separate machines.** On one machine a packet costs a few microseconds. On the two-core machines it [costs 70 to 90](gaps-follow-the-machine.md), and their gaps were tuned while the client sent two batches in each.
With a client that obeys, which gaps and rounds give the shortest write p99 there, for 1, 8 and 200 client processes, and at the load of a lone region? One cell a region and one generator can answer that.

**A second question.** A third of a follower's packets to its clients are answers that had waited for a token. Should they follow the gap too, and should rounds be longer? And one generator could not run 200 processes, so this takes two.
