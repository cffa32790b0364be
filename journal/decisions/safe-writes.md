# Safe writes

## The problem

A caller could ask for nothing, and risk the ledger, or for `both`, which fails for as long as a region is dead. Our own example shop hung on that ([1332](../bugs/1332-the-shop-hung-on-a-new-item-after-a-takeover.md)). The change feed, quotas and deletions already went by a rule between the two, in two separate copies.

## The rule

An entry is safe once both regions have it, or if a survivor had it while its fork was open. `SafeThrough` in `shard/ownership/safety.go` is now the only copy.

| Question | Options | Choice |
|---|---|---|
| Should `both` just behave so? | It would need no new value. But `both` also promises two copies, and a survivor has one | A new value |
| A repeat in a cut | `both` asks the other region afresh, since that may have lost its disks. A region on lost disks never takes over by itself | `safe` answers from what the shard's log has recorded |
| After the fork closes | The feed's rule forgot the outage's entries then, until they had crossed. So a write was safe, then not, then safe again | The shard keeps `fork_closed_at`. The feed gains too: it no longer stalls on those entries |

## What stands

From the moment that the deposed region has rejoined, new safe writes wait behind the backlog. If that region dies again before it is reinstated, they are refused until it returns, since the survivor does not take over a second time. To close that gap the survivor would have to log the end of its outage, and the other region's own guard (`mayLackOutage`) would have to hear of it. That changes the reinstatement and its model, and was not built.
