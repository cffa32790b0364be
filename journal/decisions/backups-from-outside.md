# Backups from outside the cluster

2027-01-04

> Partly superseded by [A moment that a replica holds](a-moment-that-a-replica-holds.md).

A backup must show each tenant as it was after one write, while that tenant is being written. A list gives at most 1,000 records
at one moment, and the usual tenant has 1,500.

| Way | Why not, or why |
|---|---|
| Checkpoints of the nodes' stores | They hold terms, epochs and log positions, so putting one back is the "old disk" that the rest of the system exists to refuse. And one tenant cannot be had from them |
| A snapshot that a node holds open for the client | State for each client on a node, lost when that node dies, and it holds back compaction |
| Read again until two passes agree | Never ends for a busy tenant |
| **Read the pages, then apply the log** | Needs nothing new of a node: each page names its `seq`, and a token is a position in the log |

Only the last was built (`internal/operate/snapshot`). Its one trap is where to start in the log. The first page's token is the tenant's
last write, which may be hours back, or trimmed. So the first pass reads no log and gives up when a page shows a new write; the second
then starts from a write that is moments old.

`homeport verify` uses the same thing. Digests of a busy tenant rarely match, since the regions are 35 ms apart. It reads East, then
West at or after East's token, and rolls East forward to West's write.

A restore is ordinary writes, so an existing tenant's epoch cannot go back. A tenant created in an empty cluster would have started again at
epoch 1, and accepted a client that was fenced long ago; `CreateTenantRequest.after_epoch` starts it above the backup's.

One run each, on a local cluster on a busy 32-core machine, with 400 tenants of 1,500 records (343 MB as JSON lines, 108 MB as a backup):

| | Seconds | The command's memory |
|---|---|---|
| Backup, under 1,500 writes a second | 6.7 | 182 MiB |
| Verify, under the same | 1.0 | 98 MiB |
| Restore over the same cluster, 32,000 changes | 7.6 | 93 MiB |
| Restore into an empty cluster; every record came back byte for byte | 7.8 | 151 MiB |

At that rate the full 60 million records would take a quarter of an hour each way. That has not been run.

## Found by trying it at size

- A restore into an empty cluster stopped at its third tenant: West had created it, and East, which was read, had not heard yet. The
  test had only restored beside existing tenants. It now empties the cluster.
- A bulk replay sent each write to East, which forwarded it. A tenant's writes must go one after another, so the busiest took 70 ms each: 35,000
  writes were not done after nine minutes. Sent to the owner they take 30 s. One tenant still gets only some 500 a second.
- Seen in reading, not in a run: `--tenant "$UNSET"` would have meant every tenant, to `restore` too. Any empty flag is now refused.
