# Latest and snapshot reads

2027-01-10.

## The problem

A worker that is handed an order's id, and no token, could not read that order. And totals over a paged list were wrong in 31 of 40 scans of a busy tenant, because only gRPC's `snapshot` held a moment.

## Latest

A replica answers after three checks: a quorum read, that its region owns the tenant, and, once it has read, that the region has its lease (`router/latest.go`). The other region passes the read on, by the path that it already had for reads in a rejoin.

| Option | Why not |
|---|---|
| A commit of one `check`, and then a read with its token | It worked already. But it takes a `seq` and a sync, crosses the link in the log, and needs the right to write |
| The leader answers under the region's lease, with no quorum read | The lease says that no other region writes. It does not say that no other replica leads |
| The other region asks the owner only for a token, and waits for it | It saves the link the documents. But the answer would then wait for the whole backlog, which after a cut is minutes |

None of these was built. The option is off by default because it costs a round of Raft's heartbeats, and a round trip from the other region, and because a cut refuses it there.

The checker first demanded that the answer's epoch be at least that of every acknowledged write. That was wrong: a survivor shows a tenant's old epoch until it has claimed the tenant (seeds 2001000011 and 150001000026).

## Snapshots

The moments that backups hold needed no change. A list's cursor now carries the moment's name beside the next key, so HTTP needs no new field, and a node keeps nothing for each reader. A later page goes to the node that holds the moment, also across the link: the first page of a `latest` snapshot is the owner's, wherever it was asked for.

A token and `latest` count only for the first page. To refuse them later would break the usual loop, which sends the same request with each cursor.

A tenant's own tokens may hold four moments on a node, and one used to give way only after three idle seconds. A shop that totalled a busy tenant five times in a row was therefore `overloaded`. A moment now counts the lists that began and ended at it, and gives way at once when all have ended.

## What they cost

These are the servers' microseconds of CPU for each request, at `089b75bc`. It is one run of 2 s for each, on three cores of a crowded machine, so only the rough ratios mean anything.

| | HTTP | Go client | gRPC through a gateway |
|---|--:|--:|--:|
| A get | 41 | 10 | 21 |
| With `latest` | 121 | 24 | 51 |
| A list of 20 | 190 | 97 | 83 |
| As the first page of a snapshot | 251 | 118 | 137 |

The command is `go run ./benchmarks/interfaces -only '^(get 400 B|latest get|list of 20|snapshot of 20),' bin/homeport`. A `latest` read goes through the loop and to the leader, where a plain one is answered on its connection's goroutine. The Go client sends it straight to the leader. No tenant was written during the snapshots, so they shared their moments; on a busy tenant each also copies the tenant's recent changes, which was not timed.
