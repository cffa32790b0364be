# An outside audit

The fault tests and the simulator share one checker, written beside the server. If both misread a promise in the same way,
nothing would show it. So [audit/](../audit) was written from the documents and a running cluster alone, in the standard
library. [docs/promises.md](../docs/promises.md) has its verdict.

**How it judges.** Every write carries its own name in its first document, and the final logs give each tenant a tree of
versions. After that no search is needed: a page names its `seq`, a token names a version, and real time is a running maximum.
The price is that it needs whole logs, and cannot attribute a lone `DELETE`.

**What it found.**

- *A restarted region showed less than before.* With all three of East's disks put back to copies six seconds old, a node listed a
  West tenant at seq 6 that it had shown at 15. It lasted under a second, in two tries of two. The region had been confirmed, but its inbox had
  not caught up. Such reads now wait, and the case is part of `make audit`.
- *Lag read zero while nothing arrived.* With two of West's three nodes dead no shard had a leader, so none reported any lag.
  Found by hand.
- The page said that a move's log entry shows tenants "as it left them", but their `seq` is always 0. The page was changed.

Four smaller reports were mended later. A region with most of its machines lost said `serving` until its lease ended. A `vouch` with no directory to
record it said only to try again. A takeover after a lapsed lease counted the survivor's own tenants, whose epochs it raises. And a list of the ledger
by a state that no item had read every item.

**A wrong guess.** We expected a wall clock set forward to expire idempotency keys. Two hours, then 35 days: repeats still got their
first answers, for the few minutes that we watched.

**What the checker got wrong,** each time too strictly. It judged the repeat of a surviving write by when the repeat was sent. It expected a
failed condition to reflect the other region's writes during a false `confirm_down`. And it wanted an isolated region to serve a tenant
that had been created in the other.

A later reader held those three changes to the contract. Each was right to be looser, and each had gone too far. An isolated region could
answer 404 for any tenant; now only for one that it has not shown. During a false word no failed condition was judged at all; now it is, against
the writes of its own region. And a repeat was timed from its first attempt even if that had been refused; now from the first that can have been applied.

**Two recorders on one cluster.** `homeport record` ran beside the audit four times on separate machines, and says that nothing else may write while
the cluster comes to rest. One verdict was clean. Once a machine took so long to replace that the audit's load
was still running, and it gave up waiting. Twice it reported P5 broken, on one of the audit's tenants: in each cluster a write had hung for 15 s at a machine
that lost power, and its retry landed between the reading of East and the reading of West. The audit's own reading, a minute later, found the regions
identical. Run alone, `record` was clean in both clusters.
