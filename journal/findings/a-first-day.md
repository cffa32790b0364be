# A first day, from the documents alone

2027-01-04

We took a fresh clone as an ordinary user with empty Go caches, and did only what the documents say: the demo (55 s with
its downloads), the drill (46 s), the Python example through a failover, a Go program in a module of its own, the deployment guide
on loopback addresses, backup and restore into another cluster, and the runbooks, with a change of authority and a disk filled for real.

No data went wrong. What tripped was mostly `homeport status`, which had been tested on whole regions failing and not on the
smaller things that happen more often.

| What we did | What we met | Now |
|---|---|---|
| Killed a node | "Both regions serve", and no word of it | Status names it, and the runbook |
| Lost two nodes of three | "Fenced", and the wrong runbook. The right one began with `node list`, which needs the directory, which had no leader | Status names the absent nodes without the directory, and puts the cause before the effect |
| Stopped the one East node in `cluster.json`, as the guide allowed | "East does not answer", and the runbook that ends in a failover | It says that West still hears East, and not to fail over |
| Started East behind a cut | East answered, under the headline that it had not come back | The runbook for a region that is back |
| Corrected `shards` on a node that had started | A panic | The data folder records the count, and refuses another by name |
| Renewed a certificate without `--cluster` | One for the default cluster, silently, over the good one | Refused, with the flag to add |
| Opened the console on a healthy demo | Write p99 99 ms and read p99 50 ms: the link's round trip, since a few requests cross it | Latency is kept by path, and the console shows the region's own |
| Pasted the demo's two `curl` lines | 404 from West. Their test had retried until it passed | The write waits for both regions, and the test runs them once |
| Used a new token in West at once | "Unknown or revoked", for a moment | Still so; the command and the documents say it |

Not tried: the runbook for a halted shard, since we cannot make one halt; the container file; the units under a running
systemd (they pass `systemd-analyze verify`); and macOS, which only `go vet` has seen, so the README no longer claims it.
