# 777. An overloaded gateway stays behind

**How it showed.** A gateway that is short of processor time queues requests for seconds, and refuses none. A node
refuses a request that has queued for 2.5 s.

**Cause.** Requests wait for a turn at the gateway's gate, and only a node's reads are timed there.

**Fix.** See [the decision](../decisions/a-gateway-that-falls-behind.md).

**Earlier attempts.** One attempt applied the nodes' rule to a request's wait for its turn. It was tried with 5,000
connections that read without pause, at a gateway that shared one core with 20 busy processes, for one run of 12 s
each on a machine that had other work.

| | Served | Their median | Refused | Their median |
|---|---|---|---|---|
| As it is | 11,290 | 6.3 s | 0 | |
| With the rule | 7,416 | 7.1 s | 4,309 | 4.2 s |

Fewer were served, and no sooner, so it was taken out.

Two more attempts refused only what had queued for 2.5 s, and their callers waited 1 s after a refusal. Each figure is
the mean of two runs of 10 s under the same load.

| | Served | Their median | Refused | Their median |
|---|---|---|---|---|
| As it is | 9,384 | 6.1 s | 0 | |
| Refusing | 3,698 | 5.7 s | 8,681 | 3.3 s |
| Refusing, with answers ahead of new requests | 1,264 | 4.4 s | 11,527 | 3.2 s |

So a refusal costs a gateway about 70% of an answer. It could refuse about 1,300 requests a second, and those callers
need 1,430 for each to hear within 2.5 s. No order of the queue keeps the limit under that load. Serving the newest
first was not tried, since it would leave the rest with no answer at all.

**Tests.** Those of `internal/node/api/gateway_overload_test.go`.

**Found by** the benchmark of a fleet of callers, made by a model.
