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

## Creations and quotas

A quarter of the last hundred bugs came from creations that were acknowledged in a cut, and then undone. Each left a name with two tenants. From level 4, a creation and a change of quota always wait for this rule, and a new tenant takes no write until its creation has met it. The price is that a cut refuses both. It used to refuse half of all names.

| Question | Options | Choice |
|---|---|---|
| Where is a first write held back? | In the state machine, where no race is possible. But the rule needs the lease's standing, which no log has, so every commit would carry it | At the leader. A commit for a tenant that does not exist yet is withheld from the Raft log, as those for a deleted tenant already were, so none can slip in behind a creation |
| A creation that is stranded unacknowledged | Drop it. But a region on old disks cannot tell that it never acknowledged one, and its writes may yet arrive from another disk | It stays an item of the ledger, as an unacknowledged write does. Its repeat closes it |
| A quota that is stranded unacknowledged | Drop it, or make it at the rejoin | Make it, unless there has been another. An operator's takeover can strand one that was acknowledged, and the two look alike |
| The retry of such a quota | The rejoin used to put back what a retry had replaced | That would now undo an acknowledged change, so new changes keep no history of retries |

Importing 40,000 tenants of one record each took 41 s with release 0.3.0 and 44 s with this rule. That is one run of each, on three busy cores, with a round trip of 70 ms. Most creations crossed the link already, so the tools' windows were left alone.

## What it made needless

We guessed that the machinery for stranded creations and quotas could now go, about 2,300 lines. Almost none can yet.

| Part | Why it stays |
|---|---|
| Creations and quotas in a cut (`router/before_safe_writes.go`), and the history of a quota's retries (`shard/quota_history.go`) | Only the earlier level uses them. A rolling upgrade must apply that level exactly, so they are kept apart. The first can go when `release.Oldest` passes it. The second also applies stored logs and decisions |
| Items for creations, telling tenants of one name apart, and making a lost quota again | A rival takeover or a lost disk still undoes what was safe, and we promise to bring that back |

The second row goes only if a name is never used twice, and a lost setting is only listed. Those narrow promises, and were not chosen. About ninety stories now run at the earlier level, since a cut set them up. Two stories set the same states up at the present level, with rival takeovers. (Later: [nearly all do](../findings/stories-at-the-shipped-level.md).)

## What stands

From the moment that the deposed region has rejoined, new safe writes wait behind the backlog. If that region dies again before it is reinstated, they are refused until it returns, since the survivor does not take over a second time. To close that gap the survivor would have to log the end of its outage, and the other region's own guard (`mayLackOutage`) would have to hear of it. That changes the reinstatement and its model, and was not built. (Later: the survivor does take over again, so the gap ends by itself. See [2344](../bugs/2344-a-cut-after-a-rejoin-refused-new-tenants.md).)

Replays from the ledger wait for no other region. So a replayed creation can be stranded again with the writes that followed it, and its items then open again.
