# 777. An overloaded gateway stays behind

**How it showed.** A gateway that is short of processor time queues requests for seconds, and refuses none. A node
refuses a request that has queued for 2.5 s. **This is open.**

**Cause.** Requests wait for a turn at the gateway's gate, and only a node's reads are timed there.

**Fix.** None yet.

**Cost.** None.

**Not done.** One attempt applied the nodes' rule to a request's wait for its turn. It was tried with 5,000
connections that read without pause, at a gateway that shared one core with 20 busy processes, for one run of 12 s
each on a machine that had other work.

| | Served | Their median | Refused | Their median |
|---|---|---|---|---|
| As it is | 11,290 | 6.3 s | 0 | |
| With the rule | 7,416 | 7.1 s | 4,309 | 4.2 s |

Fewer were served, and no sooner, so it was taken out. The likely reason is that a refusal costs a gateway nearly as
much as an answer. Serving the newest request first has not been tried.

**Test.** `TestAGatewayRefusesWhatHasQueuedForTooLong`, which is marked as expected to fail.

**Found by** the benchmark of a fleet of callers, made by a model.
