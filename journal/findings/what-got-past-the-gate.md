# What got past the gate

2027-01-05

**The problem.** [The gate](../decisions/one-gate.md) is meant to make two rules hold by construction: no work is free, and callers cannot touch the right to write. An attacker who had not seen its design
broke both within a quarter of an hour. For each attack we looked for the mechanism that should have covered it. All figures are single runs with nodes of 512 MiB, on four to six cores of a
machine whose load was 40 to 120, so trust only the large ratios.

## The attacks

| Attack | Why it worked | What changed | Before | After |
|---|---|---|---|---|
| Handshakes on the peers' port, with no certificate | The port had no gate, and only waited while the loop was late | The port has a gate and a strangers' pool, and offers one key exchange | 156 elections; in our test, a neighbour's write took 3.9 s | 10 ms at the median |
| 3,500 silent connections to that port (ours) | 1,024 places for handshakes, first come, first served | The same pool, which replaces that limit | A peer was never let in | It is let in within 2 s |
| A chain of 100 made-up certificates | Go verifies from the leaf up, with the stranger's keys. The gate would not have helped: a turn of 20 ms was taken to be stuck, so another began beside it | A chain is followed from the authority down. A turn is stuck only if threads are idle | The lease lapsed | No lapse |
| gRPC calls that are reset, or left unread, on 600 connections | Closing a connection closed its account, but its calls still waited for their turns, and a flood is served last | A turn stops waiting when its caller has gone | 1,007 MiB | 177 MiB |
| Forwarded writes just under 32 KiB, at 200 Mbit/s | Small writes crossed in the order of their arrival, with no bound | The bytes under way are shared out as memory is | 69 of a neighbour's 184 requests failed | None |
| Creating tenants without end | Every tenant is in memory, and nothing counted them | A sixth of the budget, of which a credential gets a share | 552 MiB, for good | 254 MiB |
| Reads that each name a new tenant | The fair queue looked up every waiting payer whose rank had risen. Thousands of payers share the account's cells, so all had, at every step | It looks up eight at most | A neighbour's p50 was 80 to 130 ms for a minute after the attack | 13 ms in the next 3 s, and then 3 ms |
| The same for a minute | A passed request that expired in the loop's queue gave up its memory but not its place, so the queue grew without limit | It keeps its memory until it has left the queue | 663 MiB, elections, and 234 of 3,662 requests failed | 295 MiB, and none of 9,012 |
| Costly writes spread over 500 tenants (ours, in simulated time) | The bound and the rest were for each tenant | They also hold for each credential, for writes that may read 64 KiB | 3,648 of the others' 4,000 writes were shed | None |
| Unread answers at a gateway | Each stranger's turn went to the back of Go's long queue, holding the strangers' one slot | At a gateway the slot passes straight on | New connections waited for 12 s | 0.2 to 0.6 s at the median, and 2.8 s at worst |

Honest callers met two of the defences. A pool of 600 HTTPS connections had 248 writes broken, because its client needed longer for its handshakes than a stranger's grace. The grace is now short only once
the strangers' pool has been more than half full for 2 s, and no write was broken. And a node of 4 GiB closed some of 10,000 gRPC streams, which were charged 76 KiB each and take 36 to 44. They are now charged for the headers that they really have, and a large node's pool is larger.

**Options that we did not build.** For the peers' port, a first packet that proves a shared secret, as OpenVPN's does, would keep strangers from causing any work. But the processes share no secret besides their
certificates. For the link, a window that follows the round trip would suit any bandwidth. But a flood's writes can wait at their owner for most of a second, so a neighbour would wait for the window too; a share always leaves it room.

## The slow neighbour

Under a flood of pings, `test/hostile` showed a neighbour's writes taking 60 to 160 ms at the median and 2 s at worst. An execution trace of a flooded node showed next to no waiting for a thread. The test's own process
was using two cores, and the neighbour is a goroutine in it, behind the attackers' goroutines. Before the gate, flooders were held back, so they slept.

| A neighbour's write, p50 / p99 in ms, in one run | From the test's process | From a process of its own |
|---|---|---|
| Pings | 136 / 2,278 | 23 / 66 |
| Routes | 79 / 448 | 30 / 123 |
| Calls that are reset | 213 / 553 | 60 / 101 |
| Pipelined probes | 20 / 52 | 21 / 68 |

So the seconds were the test's. The rest, against 2 ms on a quiet cluster, is real: four flooded nodes and the attackers want more than the six cores that they share. We did not reduce it.

The gate used to halve its slots whenever its own timer was late. No gain from that had been measured, and [at a gateway](../decisions/serving-the-fleet.md) it had cost two fifths of the throughput, so it is gone. The loop keeps its [precedence](../decisions/callers-cannot-touch-the-lease.md).

## A read that was refused for late heartbeats

`make simulate-load SEED=37` missed a read while a region caught up. Two nodes each spent 0.97 s on one batch of entries, on a simulated machine that is a hundred times slower than a real one. The third took itself to be
cut off, and refused at once instead of passing the read on. A node that is really cut off stays current for nearly 3 s, so there was no need to decide after 0.75 s. It now takes 2 s of silence, and 120 seeds pass.

## Wrong guesses

- *That the neighbour was slow because a node with two threads has none free to poll the network.* A third thread changed nothing that we could measure, and was not kept.
- *That ten seconds of an attack show whether it is mended.* The reads of new tenants had a second cause, which took 40 s to show. The attacks in `test/hostile` last for three.
- *That a bound on tenants was enough.* The attacker filled it, and then not even an admin could create one. Hence the share for each credential, which is weak: a leader counts only what it has proposed since it started.
- *That a pool was no longer crowded some seconds after it was last full.* An honest burst that came just after another then got the short grace. How full the pool is now says the same with no timer.

## Not done

A request's work on the loop after its start is still in no account, nor is the system call that sends an answer, which was a third of a node's time under the pings. The kernel's socket buffers are still outside the
budget: large messages wait there by design, so to charge for them would close honest connections. The queue of reads for other nodes also keeps the place of a request that has expired; no attack has grown it. The main job was not timed again, and `BenchmarkHTTPGet` took 19 to 22 µs both before and after. [security.md](../../docs/operations/security.md#not-defended) lists what is open.
