# Serving the fleet

2027-01-05

**The problem.** At full size, write p99 was 19 ms from 4 processes, 60 ms from 48 and 266 ms from 192, on the same servers. The nodes' own CPU hardly rose, but their machines' did: the kernel pays
for each packet, and a quiet process has nothing to batch. [Another entry](../findings/figures-of-the-first-release.md#the-fleet) has the final figures. This page has the options, each from one run of 13 to 16 seconds on noisy hosts.

## Half of the miss was the generator's

Each of its parts asked both regions for their status five times a second, and each such question goes to every node. With 192 parts that was 960 a second in each region, which no platform would send.
On one cell a region, at a quarter of the records and rates, write p99 from 192 processes was 112 ms with those questions and 54 ms without. From 4 it was 9 ms. Now all the parts together ask about as often as four did.

The busiest tenants go to the parts with the highest numbers. So if each machine runs a block of consecutive parts, the last one sends a third of the load. We deal them out in turn.

## Three designs

On one cell, three eight-core machines ran 48 processes. Each process then sends what it would among 192 at full size.

| On one cell | Write p50 / p99, ms | Read p50 / p99, ms | Server cores | Gateways' cores |
|---|---|---|---|---|
| 4 processes, straight to the nodes | 4.8 / 9.1 | 2.6 / 5.5 | 2.8 | |
| 48, straight to the nodes | 5.9 / 23.7 | 3.8 / 18.8 | 3.5 | |
| 48, through 12 gateways a region, on loopback | 5.5 / 13.1 | 4.3 / 10.8 | 3.3 | 4.7 |
| The same on other machines, twice | 6.3 / 20.4; 5.8 / 15.7 | 4.5 / 13.7; 4.8 / 15.0 | 3.9; 3.2 | 4.6; 4.7 |
| There, through a tier of one gateway a region, over TLS | 9.3 / 18.7 | 9.2 / 19.6 | 2.8 | 1.4 |

The design without a gateway is a **funnel** (`ce18985`). A quiet client sends everything for a region to one node that leads no shard, and that node passes it on in its own batches. One cell cannot judge it, since there
every node holds every shard. At full size:

| At full size | Write p50 / p99, ms | Missed | How busy the nodes' machines were |
|---|---|---|---|
| 4 processes, straight to the nodes | 5.5 / 11.5 | none | 42 to 61% |
| 192, each through a funnel | 77 / 4,784 | 11% | 64 to 96% |
| 192, through gateways on their own machines, as first built | 9.5 / 81 | none | 50 to 79% |
| The same with three threads, answers that leave with their round, and a gap of 0.5 ms toward the gateway | 7.1 / 23.6 | none | 56 to 75% |

The second and third rows lack the results of one load machine of the twelve.

**The funnel collapsed.** It does cut the clients' packets, but three reads in four then cross the region's network a second time, on the two-core machines that were the bottleneck already. It is removed. It would also have done nothing for callers who are not written in Go.

**We chose a gateway on each application machine.** A tier takes fewer cores and spares the nodes most, but its callers pay for a second hop over the network, with a gap before each: 3 to 5 ms at the median.
And a dead gateway on a machine of its own fails many machines' callers. The same binary serves as either.

We kept the three threads and the answers that leave with their round, and did not measure them apart. We left the gap toward the gateway at 2 ms, since a quiet process's writes leave at once in any case.

## Plain HTTP collapsed three times

1. **With net/http's client** the generator fell behind, and took 31 cores where our own pool later took 9. The generator now writes each request itself, on a pooled connection. On one cell write p99 was then 31 ms.
2. **That pool opened a connection for each request that found none free.** At full size a cold gateway's first tenth of a second started thousands. One machine opened 100,000 in ten seconds and spent 86% of its time in the kernel, and 57 to 81% of the requests
   were missed. The pool now opens one at a time. Real pools that grow without a bound would do the same, so [gateway.md](../../docs/operations/gateway.md) warns of it.
3. **The gate of a node** halves its slots whenever its own watch is late, to keep a processor for the lease. A gateway shares its machine with applications, so it is always late, and came down to one slot. At full size 14% were missed.
   On four busy cores a gateway that was offered 18,000 reads a second served 11,100, with a second of queue; with more threads, 11,400; with fixed slots, all of them. A gateway has no lease, so its gate is now wide.

**After all three it still missed at full size.** A request over plain HTTP took some 115 µs of the generator and 60 to 80 µs of its gateway, on the same eight cores. The machine with the busiest tenant must send about 47,000 a second, and cannot.
In the run that we looked into, that machine and several others fell behind at once, and 111 of the 192 processes missed nothing. A process that falls five seconds behind then times out on every connection, and gets next to nothing done.
The nodes were not the limit. We did not find out how much of this is the gateway's doing and how much the generator's.

**A mistake of ours.** One run reported 33,514 wrong answers. Its generators on one machine had started while the run before was still writing to their tenants. All the wrong answers were on that machine, and all that were described were gaps
in an order, which is how somebody else's writes look. That set of runs was discarded, and the next was started with its runs kept apart.

**Tenants' own tokens cost little.** With plain HTTP through 12 gateways a region, one token gave write p99 of 53 ms on 3.6 server cores, and 10,000 tenants' tokens 55 ms on 3.6. Both runs were short of processors on the load machines, and were made before the nodes had their gate.

## A leaner path for plain HTTP

**It is better, and it still misses.** A profile of a load machine had no hot function: the largest entries were the kernel's wake-ups and switches, of which there were 200,000 a second.

- **In the product** (`a2845b9`, `6f8a072`). For each request net/http starts a goroutine that watches for a hang-up, and then interrupts it. Package [`lean`](../../internal/node/api/lean/lean.go) keeps a request on its connection's
  goroutine, and watches only after 25 ms. It uses net/http's parser and the same handler, inside the same gate, and passes any unusual connection to net/http. A fuzz target compares the two servers' answers, and at once found
  that net/http skips a blank line after a POST. The gateway also no longer copies each answer, and its connections to the nodes no longer wake Go's monitor thread.
- **In the generator** (`6040e64`), which is no gain for any real caller. Its pacer sleeps in Go's poller, a quiet part takes two threads and collects garbage less often, and its pool reuses the connection that was used last.
  It no longer sends a request whose time is nearly up, which used to time out and take its connection along.

One eight-core machine ran the sixteen parts of the busiest machine, 48,000 requests a second, against one cell. Each figure is one run of ten seconds.

| Generator | Gateway | Gateways' cores | Generators' cores | Write p99, ms |
|---|---|---|---|---|
| Old | Old | 2.9; 2.8 | 3.3; 3.2 | 61; 85 |
| New, one thread a part | Old | 3.3 | 2.2 | 55 |
| New, one thread a part | Lean | 2.5 | 1.9 | 31 |
| New, five threads for the busiest part and two for the others | Lean | 2.3; 2.2 | 2.5; 2.5 | 30; 25 |
| New, eight threads a part | Lean | 2.2; 2.1 | 2.8; 2.7 | 23; 17 |
| New, one thread a part | Lean, one thread | 2.0 | 2.0 | 2,100, with 13% missed |

So each side saves a fifth to a quarter of its processor time. We guessed that one thread would be best for both. It is cheapest, but the gateway collapsed on it and the busiest part was late, so a part's threads now follow its rate.
We also tried pools of 512 for every part. Sixteen of those exceed the 6,000 connections that a gateway holds, so only a busy part has more than 256.

At full size, with 200 records a tenant and 13 seconds a run, on hosts that at times took over two of a load machine's eight cores:

| 192 processes over plain HTTP | Write p99, ms, run by run | Missed |
|---|---|---|
| Sixteen parts a machine, dealt in turn: 22,000 to 48,000 a second | 3,555; 881 | 5.5%; 0.04% |
| The same with the gateways at `nice -10` | 101; 1,810 | 0.0001%; 1.6% |
| Parts placed by their rates, 1 to 19 a machine: 27,000 a second on each | 43; 623; 3,424 | 0.0004%; 0.0001%; 0.6% |
| The same with the gateways at `nice -10` | 52; 31; 365 | under 0.001% |

From four Go processes it was 17, 45 and 35 ms between those runs, and 21 and 29 ms with the old generator. No run gave a wrong answer. The gateways took 23 to 25 cores and the generators 25 to 27, where those had taken 36.
In the first two runs, nine or ten of the twelve machines had a p99 of 19 to 31 ms. The bad figures come from one to four machines a run: the busiest, or others in the runs in which hosts took most cores away.
The higher priority seems to help, so the unit file has it, but so few runs do not prove that. With the old code and parts placed by rate, only 3 of the 192 parts finished in the 26 s that we allowed.

**A mistake of ours.** Even the good runs failed a few requests in a million, all after the tenth second. A pool that prefers its latest connection can leave a new one unused, and a gateway closes that after ten seconds. The pool now drops it first. We did not measure again after that.

**What is left.** An overloaded gateway costs more for each request, about 88 µs against 58, so a machine that falls behind stays there. Every request then starts its watch and the pools are at their largest, but we did not find which matters.
A collection takes a busy gateway 7 to 30 ms about once a second, which is near the 99th percentile by itself. **Not tried:** refusing requests early in an overload, a wider gap between a gateway's batches, and an event loop with no goroutine for each connection.
