# Sizes at which the core changes its ways

[Bug 2340](../bugs/2340-a-rejoin-of-many-shards-stopped-for-good.md) lay beyond a size that no test of a takeover reached. This lists the others, from a search of `internal/core` for comparisons with counts of shards and nodes.
A second search went through the core's numeric constants, but for those of `storage` and `health`. Over a hundred of them only size a batch, a page or a buffer, and have no row.

"The large story" is `TestATakeoverAndASlowRejoinAtTheLargestSizes`, and "the busy story" `TestAMoveAReseedAndADrainOfManyShards`. Both run on simulated machines, with no random faults. A third of the simulator's seeds set `ActsLarge`.

| Beyond | What changes | What crosses it |
|---|---|---|
| 16 shards on a node | One re-seed in eight is staged at a time, and no longer two (`mirror/reseed.go`) | The busy story |
| 16 shards | A listing asks them in turns (`status/gather.go`). The directory moves 16 replicas, and 16 leaderships, at a time | The busy story |
| 32 changes of the cluster map | A node that is so far behind is sent the whole map (`directory/feed.go`) | Not shown |
| 64 shards on a node | Replicas and streams rest (`rota`), and a directory's leader renews its own grants less often | `ActsLarge`, and the large story |
| 64 | Each second's work is spread over its ticks (`replica/rest.go`), and reports are made in parts (`status/summary.go`) | The large story |
| 128 shards | A move works on them in turns (`failover/move.go`) | The busy story |
| 160 | Lag probes are asked for in parts | The large story |
| 400 shards | One cursor of the feed is refused | The cursor's own tests; no story |
| 512 shards | Changes of their pages in the directory queue (`lease/grantor.go`) | `TestAClusterOfOver512ShardsIsFounded` |
| 16 nodes in a region | One node surveys for all, and only 16 tell the witness that they run | The large story |
| 32 | Idle links beat less often (`mirror/pace.go`) | The large story |
| 100 | Reports to the directory come less often (`directory/timing.go`) | The large story |
| 128 | Nodes renew their share of the lease less often | The large story |
| 256 tenants in a shard | Expiry surveys them in parts (`mirror/expiry.go`) | Not shown |
| 1,000 tenants in a move | Their names take several documents of the directory (`failover/operations.go`) | Not shown |
| 1,024 tenants in a shard | A takeover goes in steps | Seeds that draw a smaller step |
| The tenants' cache | Tenants are read from the store | `TestSeedsWithOneTenantCached` |
| 1,024 entries, or 2 MiB, of backlog | It is read from the store, and paced | `TestRecoveryUnderLoad` |
| Four times the memory for unsaved changes | Applying waits for checkpoints | `TestALeaderThatMakesNoProgressIsReplacedWithinTenSecondsAndNamed` |
| The logs' retention, and an hour for idempotency keys | A rejoin becomes a re-seed; keys expire | Seeds with a past, and the stories with `TinyBudget` |

## On real processes

`make many-shards` ran 20 of the tests in `test/faults`, with their subtests, once with 96 shards and once with 384: kills, stalls, partitions, cuts, takeovers, rejoins, re-seeds, moves, the ledger and `recover`.
They shared four cores with other work, and took 19 and 33 minutes. The tests of damage, full disks, two sites and torture were left out.

Only `TestARollingRestart` failed, at both sizes, and the test was wrong. It demanded a node's last write as soon as the node was unready. Replicas that rest are proved less often, so that came 2 s after the cut, and a read may be 3 s old.
It now demands the write 3 s after its acknowledgement.
