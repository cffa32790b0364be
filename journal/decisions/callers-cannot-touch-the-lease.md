# Callers cannot touch the lease

2027-01-05

**The problem.** A caller with no token could have a region taken over, by pipelining `GET /healthz` on 300 connections to each node.
Every price that we had put on a kind of request left the next kind free. Bounding callers at the front door is one half of the mend. This
entry is the other half: the right to write must hold even if that door has a hole. So all of it was measured with no such bound in place.

## Where a heartbeat waited

Renewing a lease takes about ten hops between loops: a quorum read of the directory, the question, the other region's quorum read, the answer, and a share for each node.

| Where | Did it wait there? | What was done |
|---|---|---|
| Go's run queue | **Yes, for seconds.** The flood never reaches the loop. A connection that finds data at every read keeps its thread for 10 ms, and whatever the network poller wakes goes behind all 300 of them | Callers stop while the loop is late |
| The loop's inbox | It could. A turn ran every event that had arrived, in order | A turn runs the node's own events and timers first, and then callers' events for 2 ms, or for as long as its own took |
| Long turns | **Yes, for seconds,** while applying entries or saving checkpoints | [The loop never waits](the-loop-never-waits.md) |
| The transport's queues | It could. The directory's Raft messages shared a connection, and a queue of 32 MiB, with the shards' entries | They take the control connection, with the pulses and the lease |
| The shared Raft log | No. A quorum read needs no sync. An election does, and waits behind what admission lets be under way | Nothing |

## Giving the loop precedence

Go has no priorities, and [earlier attempts](one-leader-a-cell.md) to fake them for the sake of latency had failed. Here the aim is only to bound the worst case.

| Option | |
|---|---|
| Lock the loop to a thread of high priority | Not built. A locked goroutine still needs one of Go's processors, and waits for it in the same queue |
| A goroutine that watches the scheduler's latency and throttles callers | Not built. It would be in that queue too |
| A turnstile under every socket, which lets a few readers through at a time | Not built. It is the front door's own design, and two in series would hold each other's slots |
| **Each caller looks at the loop's clock** | **Taken.** The loop publishes when it should next end a turn. At every read and write of its socket, a caller waits if the loop is more than 20 ms past that |
| A second process for the lease | Not built, since one was enough. It would need the directory's Raft group, and so a log and a store of its own |

The chosen rule needs nobody to be scheduled first: once the loop is late, every caller stops itself within one request, and the queue empties. It costs a
reading of the clock, sets no rate, and does nothing while the process keeps up. It also covers the witness's HTTP port. For handshakes on the peers' port it [was not enough](../findings/what-got-past-the-gate.md).

| With 300 connections that pipeline requests | Before | After |
|---|---|---|
| A round trip between two loops, on two threads, mean of five | 5,614 ms | 118 ms |
| Three nodes on two cores, for 14 s, one run each | East was taken over | No lapse, and no election |
| Answers to the flood in that time | 261 MB | 251 MB |

The first row is `go test ./internal/machine/process -run NONE -bench InAFlood -cpu 2 -benchtime 5x`, on a busy machine.

**What it does not cover.** Work that a caller starts, and that then runs for long without touching its socket, is not stopped. The rule keeps the lease; it does not keep honest callers fast.
The simulator does not model it: a simulated machine under load runs all its events in order on one core, so its heartbeats can still be late.

## What we got wrong

Moving the directory to the control connection made a story fail in which one connection is stuck for 30 seconds. Any message had counted as a sign of life, so a
leader whose pulses were stuck kept its followers for as long as its entries arrived, and could renew no lease. Other messages now stand in for pulses for 1.5 seconds only.

## Remote reads on a narrow link

Padded remote reads were reported to fail a neighbour's forwarded writes on a link of 200 Mbit/s. We could not reproduce that, before or after these changes. With `homeport local --link-mbit 200`, questions of
2 MiB or answers of 1 MiB filled the link, and a small forwarded write took 86 to 97 ms at the median, with none failed. That link shares its bandwidth evenly between connections, and remote reads have their own.

A link with one deep queue for all connections would behave worse, and **nothing here protects against that**. Remote reads are bounded by their number and not by their bytes.
A fixed cap on the connection's window would also cap the reads of a region that returns, so the mend is probably a sender that yields when the round trip grows. It is not built.
