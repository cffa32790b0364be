# A share of each round

2027-01-04

> The share and its pace now [follow the cores that are to spare](what-clients-leave.md).

**The problem.** [The pacer](pacing-catch-up.md) steered catching up by the latency of clients' writes, against what it had learned to be usual. It had
been patched six times, with a least pace, two deadlines that rode in the shard's state, and a separate "usual" for cuts. Still a backlog of 234,000 took 25 s
where others took 4. Its flaw was that it took any slowness for its own fault. After a heal clients are slower whatever the pace is, so it braked to its floor
and stayed there: in the first table below, it costs clients about as much as a drain five times as fast.

**What replaced it** (`admission/share.go`). Catching up may have a small amount under way, and starts more as that is applied. It gets one share for each
round of Raft, and a write waits behind one share at most. A busy node has longer rounds and so drains more slowly, with no controller. With clients writing only in the other region
it has [two shares](a-region-comes-back.md#on-six-cores-with-segments), and with none in either the node's whole window. Nothing of the deadlines is left. The old pacer was last in `5df0867`.

All runs are of one cell a region, with each node held to one core (`NODE_CORES=... scripts/pinned`), on a machine that ran nothing but four such clusters. One core
is harsher than the full size's two: a node's readers and its loop share it.

## How large a share

A quarter of the peak, a cut of 40 s, and 249,000 events. Steady write p99 was 15 to 29 ms.

| Entries a round | Seconds to drain | Write p99 meanwhile, ms | In the 20 s after the heal, ms |
|---|---|---|---|
| The pacer | 22.1†, 21.5, 21.1, 21.9 | 91†, 46, 47, 39 | 91†, 46, 47, 39 |
| 64 | 14.3†, 13.1 | 102†, 37 | 86†, 33 |
| 128 | 8.9†, 8.1, 5.7, 6.1 | 115†, 58, 58, 52 | 94†, 42, 38, 39 |
| **256** | 8.5†, 4.9, 4.3, 4.7 | 169†, 51, 71, 45 | 123†, 37, 42, 34 |
| 512 | 3.9, 3.9 | 124, 69 | 59, 49 |

† The machine's host was busy in that round.

## Old against new

`5df0867` and `944a4b8` in turn, three times. The host was busy in the first run of each.

| | The pacer | A share of 256 |
|---|---|---|
| 812,000 events, at an eighth of the peak: seconds | 15.9, 27.3, 19.1 | 12.7, 10.3, 10.5 |
| Write p99 meanwhile, where 11 to 17 ms is steady | 85, 48, 40 | 55, 31, 31 |
| A link that is down 10 s in 20, at a quarter: nine drains of 61,000, seconds | 1.9 to 10.1 | 0.9 to 1.5 |
| Write p99 in those drains; in the whole phase | 27 to 50; 24 to 34 | 30 to 80; 22 to 33 |
| 30,000 documents of 4 KB at the median, and a machine dies 2 s after the heal: seconds | 11.3, 11.2, 9.2 | 1.7, 1.5, 1.5 (so before the death) |
| A stale return after 55 s of 10,000 writes a second: seconds until both ledgers are whole | failed, 80, 81 | 35, 31, 34 |
| Write p99 in the 90 s after that return, where 12 to 18 ms came before | failed, 25, 24 | 43, 37, 38 |

The run that failed ended with "the regions did not converge", with a minute's patience after the load. We did not keep its logs, so we do not know whether it was slow or stuck. [We looked again](../findings/the-run-that-did-not-converge.md), and it was very probably slow.

**The aim of 1.5 times the steady p99 is missed, by both.** A drain costs about three times, and the share makes the bad time shorter and no milder. For stranded writes it is shorter
and rougher. Even 64 entries a round doubled the p99, and the reads' too, so a smaller share would not meet the aim. We suspect checkpoints, and the token reads that cross the link meanwhile, but have not shown it. ([It was timed later.](../findings/where-a-drain-goes.md))

**With segments it is the same.** On `0c1cb09`, after a cut of 40 s at a quarter of the peak's rates, four clusters side by side drained 249,000 events. Steady write p99 was 13 to 15 ms.

| Entries a round | Seconds to drain | Write p99 meanwhile, ms | In the 20 s after the heal, ms |
|---|---|---|---|
| 64 | 5.9 | 48 | 32 |
| 128 | 4.9, 4.3 | 43, 56 | 30, 28 |
| **256** | 2.9 | 74 | 30 |

A smaller share uses up the 5 s that such a drain may take, is still three times steady, and leaves the 20 s as they were. So it stays at 256.

## What we got wrong

- *A count is not a time.* 256 entries are 1.4 ms of applying here (5.5 µs each, at the median), but on the slow pipeline of the package's own test they were 6.4 ms, and
  the test failed. We first gave the drain a test of its own on a faster pipeline, and a second reader rightly refused that. The share is now what the node
  applies in 2.5 ms, by its own clock, and 256 at most.
- *With no clients, anything goes.* [The simulator](a-region-comes-back.md#the-simulator) showed a slow leader applying one window for so long that it was replaced. That window is now bounded by time too.
- *The same design would do for tenants that flood or import,* and `comfort.go` could go. With a share of 64, 128 or 256 there, the others' p99 beside a hot tenant was 69 to 78 ms, where the pace gave
  63 and 65. Beside imports it was 19 to 39, against 20 and 23. So that lane keeps its pace. The trial was a patch of thirty lines, and was not kept.
