# Shedding load, at the expense of whoever floods

2027-01-04

> Superseded by [Charging callers](charging-callers.md) and then [One gate](one-gate.md): the gates described here, which counted requests, are gone.

**The problem.** At three times the peak a node must refuse early and clearly, yet at the peak it may refuse only one request in
ten thousand. And one tenant's flood must not push out the rest.

**What to measure.** These were reasoned about and not built:

- *A rate for each tenant* needs a number that nobody knows: what a node can do depends on the documents, the cache and the disk.
- *Scheduler or timer delay* cannot tell an overload from a noisy neighbour or a pause, and would shed after every stall.
- *Requests in flight* needs no tuning, but a local read is answered on the goroutine that received it. In an overload that count stays
  near zero while the queue forms unseen in the sockets.

So the queue was moved to where it can be counted. A stream's goroutine only decodes and admits; a fixed pool of workers does the reads. The pool also keeps
the number of runnable goroutines small, so that the core's loop still gets its turn, and answers pings, so that a node stuck on its disk falls silent.

**The rule** was in `internal/node/api/gate.go`. A gate over its limit for less than 100 ms is a burst, and admits it. Past that, a tenant is admitted only if it
holds less than an equal part of the limit. Tenants are hashed into 4,096 counters, so there is no state for each. Reads that wait for a token have their own gate,
or a cut, during which they wait a full second, would use up the room of plain reads.

**Measured.** Three nodes with `GOMAXPROCS=2` on a machine that was itself overloaded (load 90 on 32 cores), one run of 5 s each, no retries. One tenant floods while 200
others make 2,000 reads and 400 writes a second through another client. The counts are sound; the times are rough.

| The flood | Served | Shed | Others shed | Others' read p99 | Others' write p99 |
|---|---|---|---|---|---|
| None | | | 0 | 4 ms | 8 ms |
| Gets | 1,988,261 | 103,984 | 0 | 10 ms | 23 ms |
| Lists of 20 | 364,872 | 602,147 | 0 | 66 ms | 93 ms |
| Writes | 252,314 | 497,238 | 0 | 24 ms | 196 ms |

Nobody else was refused, and the directory kept its leader. But the others did wait behind the flood: admission is fair and the queues are first come, first
served, and a lone flooder may fill a whole limit. For writes that was mended behind the gates, by [waiting in front of Raft](admission.md).

**The client's half.** It retries a shed call only out of a budget, a tenth of its successes. Other retries pause for a fifth of the call's age, up to a second. A fixed
pause of 250 ms would not do: ten seconds into a region's death, 125,000 waiting writes would send the survivor half a million attempts a second.
