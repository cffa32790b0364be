# Large far writes

2027-01-04

**The problem.** A far write had 900 ms whatever its size, because in a cut it must be answered within a second and never applied later.
[The audit](../findings/an-outside-audit.md#the-last-audit) saw one of 1 MiB end `unknown` on a healthy link. The local link had no bandwidth, so no test could
show it; it now has `--link-mbit`. On simulated machines a large write also made the *small* one behind it end `unknown`, since they shared a connection.

| Option | |
|---|---|
| A longer expiry for a larger write | A cut would be answered late, or the write applied after its answer |
| The body in acknowledged chunks, giving up when they stop | Works, but needs reassembly, and takes a queue behind a re-seed for a cut |
| **The body whole, by the bulk lane, and then a small order with the usual expiry. Probes say whether to go on waiting** | Chosen; the others were not built |

A body does nothing without its order, so a cut while it crosses is a clean `not_applied`. The price is one more round trip above 32 KiB.
A second cause turned up in reading: the owner itself said `unknown` if the commit was still under way at the expiry. A large write that has
been proposed now gets time for its size, at every hop.

Over HTTP, on a new local cluster with 70 ms of round trip, each write to another tenant, sent once. One run each, on a busy machine:

| Link | Writes at once | Before | After |
|---|---|---|---|
| 100 Mbit/s | The first, 1 MiB | Saved in 0.21 s | Saved in 0.29 s |
| | 8 of 1 MiB | 5 saved, 3 refused | All saved, the last in 1.0 s |
| | 4 of 4 MiB | 1 saved, 1 refused, 2 `unknown` | All saved, 1.8 s |
| 20 Mbit/s | The first, 1 MiB | Saved in 0.53 s | Saved in 0.62 s |
| | 8 of 1 MiB | 1 saved, 7 `unknown` | All saved, 3.7 s |
| | 4 of 4 MiB | 4 `unknown` | All saved, 7.3 s |

**A mistake of ours.** The first version sent the order whenever the body's receipt arrived. A node that wakes from a pause may see that receipt
before its timers, seconds after its client was told `unknown`. It now checks first that the peer has answered a recent probe.

**Not shown.** The local link is a proxy, so it has no slow start; a narrow link stands in for a cold connection. The simulator's seeds send
no large far writes, so only the stories in `test/stories/requests/remotewrite_test.go` cut the link under one. And a burst of small writes that
together need more than the expiry still share one connection, and may still end `unknown`.
