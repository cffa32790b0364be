# Sizes at which the core changes its ways

[Bug 2340](../bugs/2340-a-rejoin-of-many-shards-stopped-for-good.md) lay beyond a size that no test of a takeover reached. This lists the others, from a search of `internal/core` for comparisons with counts of shards and nodes.
The rows for tenants, bytes and age are those that were met on the way, and are not all.

"The large story" is `TestATakeoverAndASlowRejoinAtTheLargestSizes`. A third of the simulator's seeds set `ActsLarge`.

| Beyond | What changes | What crosses it |
|---|---|---|
| 16 shards on a node | One re-seed in eight is staged at a time, and no longer two (`mirror/reseed.go`) | No test of a re-seed was found |
| 64 shards on a node | Replicas and streams rest (`rota`), and a directory's leader renews its own grants less often | `ActsLarge`, and the large story |
| 64 | Each second's work is spread over its ticks (`replica/rest.go`), and reports are made in parts (`status/summary.go`) | The large story |
| 160 | Lag probes are asked for in parts | The large story |
| 512 shards | Changes of their pages in the directory queue (`lease/grantor.go`) | No test was found |
| 16 nodes in a region | One node surveys for all, and only 16 tell the witness that they run | The large story |
| 32 | Idle links beat less often (`mirror/pace.go`) | The large story |
| 100 | Reports to the directory come less often (`directory/timing.go`) | The large story |
| 128 | Nodes renew their share of the lease less often | The large story |
| 1,024 tenants in a shard | A takeover goes in steps | Seeds that draw a smaller step |
| The tenants' cache | Tenants are read from the store | `TestSeedsWithOneTenantCached` |
| 1,024 entries, or 2 MiB, of backlog | It is read from the store, and paced | `TestRecoveryUnderLoad` |
| Four times the memory for unsaved changes | Applying waits for checkpoints | `TestALeaderThatMakesNoProgressIsReplacedWithinTenSecondsAndNamed` |
| The logs' retention, and an hour for idempotency keys | A rejoin becomes a re-seed; keys expire | Seeds with a past, and the stories with `TinyBudget` |
