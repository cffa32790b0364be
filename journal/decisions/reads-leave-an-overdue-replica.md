# Reads leave an overdue replica

2027-01-10

**The problem.** On two-core virtual machines a plain get took 4.6 ms at the median and 9 at p90, but 19 to 35 at p99 and 50 to 110 at p99.9. Those are of the steady phases of three runs, in only the seconds in which the generator itself was never 3 ms late.
The hosts withhold time from single machines, which we take to come in pauses. [The draw of a follower](which-replica-reads.md) turns later batches away from one that has paused, but the few that it has been sent wait for it, for up to 300 ms, beside two replicas that could answer.

## The choice

A node that owes a plain get, and has sent nothing for 8 ms and twice its usual wait, is *overdue* ([overdue.go](../../client/overdue.go)). Its reads go to another replica, and it gets none until it is heard again.

- **Silence is the sign, and not slowness.** A node that is full goes on sending, and its usual wait grows. So an overload moves few reads, and they come out of the budget for retries, of which they may not take the last quarter. A message that is still arriving is no silence.
- **A read moves once, and its first attempt is dropped.** To let both race would gain only where the pause ends within the second attempt, and a call would belong to two nodes.
- **A timer that rings 8 ms late judges nobody.** The client itself has then stood still, and the answer may be in its socket.
- **The usual wait does not fade,** as a node's speed does. A quiet client 70 ms from its nodes would otherwise send every read twice.

A read with a token may rightly wait, so at first it made no node overdue. But `Client.Get` adds a token for every tenant that the client has ever written, and the generator's `Send` does not.
So no benchmark had shown that most programs' gets were never timed, for this or for the draw of a follower. Such a get now counts as plain in the region that made its write, from 30 ms after the client last wrote the tenant. That has a test, and was not measured.
Any other token, such as those of a gateway's callers, still makes no node overdue. Its read moves with the others, unless it has waited long.

## Results

Each of six nodes was stopped every 300 ms on average, for 12 ms at the median and 200 at most. One generator made 40,000 reads and 3,000 writes a second. `d1188650` and `98816be2` ran in turn on eight cores (`lab/pauses.sh` of the latter). Nothing was missed, and no answer was wrong.

| | Before | After |
|---|---|---|
| Read p99, ms | 47, 25, 43 | 6.0, 6.1, 9.2 |
| Read p99.9 | 179, 94, 175 | 10, 10, 17 |
| The slowest | 199, 163, 205 | 26, 21, 23 |
| Server cores | 2.97, 2.85, 2.90 | 2.85, 2.93, 3.10 |
| With no pauses: server cores | 2.98, 3.00, 3.10 | 3.06, 2.99, 3.11 |
| At 400,000 gets a second: a get's µs; the generator's cores | 6.9, 6.0, 6.9; 4.1, 4.5, 4.9 | 6.6, 6.4, 6.8; 4.4, 4.6, 4.6 |

In those runs moves had a budget of their own, and only whole messages counted. As it is now (`a52ef561` against `f42e04d2`), read p99 fell from 43, 42 and 31 ms to 6.9, 5.7 and 7.3, and server cores were 2.78, 2.85, 2.74 before and 2.99, 2.74, 3.05 after.

**Not measured:** a cell of three that is overloaded with gets, where only the budget keeps moves from adding to the load. The pauses are made up, and the 8 ms and the factor of two were not varied. Writes gain nothing, since only the leader can take them.
