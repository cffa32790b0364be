# The cost of a packet

2027-01-04

> Partly superseded by [Taking things out](taking-things-out.md): the cached clock was removed.

**The problem.** A quarter of the peak took 11 cores and the whole of it 17, so most was paid for each batch and wake-up. With 24
client processes in place of 4, write p99 was 60 ms. A batch of reads passed through five goroutines: gRPC's reader, the stream's, a
worker, the stream's sender and gRPC's writer. Each hand-over can wake another thread.

**How it was measured.** On 6 two-core machines, one cell a region, at a quarter of the rates, so that each node carried what a full-size
node does. Multiply cores by four for the full size. Options were compared with Pebble and only a million records, in a build whose switches
changed every 7 seconds on all nodes and generators. Each figure is one such phase. The same settings gave 2.8 to 3.3 cores within two minutes,
so compare figures in the same position of a list, which were taken close together.

## What was kept

**Plain frames for the Go client** ([frames](../../internal/frames/frames.go)), on the gRPC port, where the first byte tells the two apart. The goroutine
that reads a batch of reads now serves it and writes the answers, with all of TLS's records in one system call. gRPC remains for everyone else, and both
share the admission, the quotas and the queues. The client last spoke gRPC in `f453d81`. Four runs in turn, of four phases each:

| | Cores | Write p99, ms | Read p99, ms |
|---|---|---|---|
| gRPC, with workers | 2.82-2.98; 2.73-3.13 | 8.1-9.2; 8.1-10.4 | 5.6-5.7; 5.5-7.2 |
| Frames | 2.59-2.73; 2.59-2.83 | 8.5-11.0; 8.3-9.9 | 5.5-6.8; 5.6-6.0 |

That is 9% of the CPU, and nothing of the latency. Frames alone are not the gain: with workers they took 2.98, 3.04 and 2.82 cores, against 2.98, 2.58 and 2.62.
[Between nodes](transport.md) gRPC had been a tie, but that was on one thread. The price is a second protocol to defend (`test/hostile` attacks both), and
that a proxy in front of the Go client must pass TCP as it is.

**A clock without a system call.** [Earlier](waking-up.md) it was under 2% of a profile, and was left. Now it was 10% of a leader's. Go's own clock
stops during a suspension, which a lease cannot allow, but a suspension also moves the calendar away from it. `clock.go` in `3921153` has
the argument, and the one case that it leaves. Its gain was not measured apart, and the whole did not visibly fall by what the profile promised. (It was later [taken out](taking-things-out.md).)

**Rounds of 2 ms on a busy leader.** Rounds used to lengthen only as a node slowed down. These machines were fast, and spent that on a round every millisecond:
the leader received 4,800 packets a second, for some 3,100 writes.

| Shortest round | Cores | Write p50, ms | Write p99, ms |
|---|---|---|---|
| 1 ms | 3.20, 2.80, 2.77 | 4.2, 4.3, 4.2 | 8.8, 7.8, 7.9 |
| **2 ms** | 2.98, 2.58, 2.62 | 4.8, 4.5, 4.7 | 10.6, 9.2, 8.0 |
| 3 ms, and clients' writes every 1 ms | 2.87, 2.76, 2.44 | 5.1, 5.4, 4.8 | 8.7, 13.4, 8.7 |

It is a trade: 7% of the CPU for half a millisecond of the median and about one of the p99. It begins at 1,500 proposals a second, so a lone caller does not pay.

**The node asks for a gap** between a client's batches of reads, by [the root of the number of its busy clients](../../internal/node/api/active_streams.go): 2 ms for 4, and 7 ms for 48.
Fixed gaps were tried first, with 48 clients:

| Gap between reads | Write p99, ms | Read p99, ms | Cores | The generator's own delay at p99, ms |
|---|---|---|---|---|
| 2 to 3 ms, as it was | 33, 23 | 30, 22 | 4.1, 3.7 | 9.7, 4.0 |
| 6 ms | 32, 17 | 26, 16 | 3.8, 3.7 | 8.1, 2.6 |
| 10 ms | 17, 18 | 16, 14 | 3.6, 3.7 | 3.5, 1.7 |

All 48 ran on one machine of eight cores, which was strained, so part of this gain is that machine's. Writes keep their own gap, since theirs is the wait that matters most.

**A round's answers leave together.** The first answer used to wake the sender, and the others then waited for a timer of Go's. Now the sender is woken when the loop
has given them all. This was switched only together with other changes, so its own gain is not known.

## What did not help

| | Result |
|---|---|
| One thread in place of three | 2.4-2.5 cores against 2.9, but write p99 of 12 and 16 ms against 9.5 and 12 |
| Two threads | 2.8 cores, and read p99 of 7.1 and 8.7 ms against 5.7 and 6.7 |
| The goroutine that brings the loop an event takes the turn itself (`b6593c3`) | We expected most of what one thread saves. It gave 3.20, 2.80 and 2.77 cores against 3.27, 2.86 and 2.81, and was removed |
| Reads that waited for a token are held for 6 ms, to ride with the next batch | No fewer cores |
| Reads every 1 ms | Read p50 falls by 0.6 ms, p99 hardly at all, for 0.2-0.3 cores more |
| Writes every 0.5 ms | Nothing beyond the noise |

Allocation is a tenth of a node's CPU, but no one place has more than 6% of that, so it was left. So was HTTP, where a short profile of PUTs showed no one cost to cut.

## All together

With all 15 million records, in segments. `ec23059` and the same with these changes, in turn, three times. Each figure is 15 seconds, within two minutes
of a restart of every node. No answer was wrong, and none was missed.

| | Cores | Write p99, ms | Read p99, ms |
|---|---|---|---|
| 4 clients, before | 3.57, 3.15, 3.15 | 16.1, 14.5, 12.2 | 9.3, 6.5, 7.2 |
| 4 clients, after | 2.82, 2.84, 2.87 | 18.0, 11.1, 13.2 | 6.4, 6.7, 9.5 |
| 48 clients, before | 4.06, 3.86, 3.98 | 58, 33, 43 | 27, 23, 30 |
| 48 clients, after | 3.33, 3.33, 3.58 | 27, 28, 25 | 21, 19, 20 |

So 4 clients cost a tenth less or better, and wait no less. `26908a8`, which also has the other changes of the day, was run once just after a load, in phases of 20 seconds:

| | Cores | Write p99, ms | Read p99, ms | The generator's own delay at p99, ms |
|---|---|---|---|---|
| 4 clients | 2.60-2.78 | 9.1-11.4 | 5.4-5.9 | 0.3-0.4 |
| 48 clients | 3.30-3.43 | 22-28 | 19-22 | 5.3-6.7 |

That would be about 11 cores at full size: within the target of 12, and far from the aim of 8. **With 48 clients write p99 is about two and a half times that with 4, and the target
is twice.** The one load machine ran up to 7 ms late, which is counted in those waits. How much of the rest is its doing will show only on more machines.

**Plain HTTP** gained nothing. With 129 connections over TLS to East's three nodes, flat out for 4 seconds, on 2,000 records, and the CPU of all six nodes:

| | GETs a second | µs each | PUTs a second | µs each |
|---|---|---|---|---|
| Before | 52,100, 45,500, 49,800 | 39, 47, 40 | 15,200, 12,500, 14,700 | 139, 178, 162 |
| After | 52,900, 49,900, 50,600 | 39, 42, 41 | 15,800, 12,500, 10,100 | 137, 178, 243 |

We do not know why the last run of PUTs was so much worse.

**A mistake of ours.** The first run reported 790 gaps in tenants' orders. It had been started while the load was still running, and those that we read were each one write too many
on a tenant that had been empty at the start. No later run had any.

**Not built:** fewer packets for each round of Raft or for the link, and timing a client's writes to the leader's rounds, so that a write would wait for one gap and not for two.
