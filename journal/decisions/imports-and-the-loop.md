# Imports, long pages and the loop

2027-01-04

> Partly superseded by [Who leads a shard](who-leads.md): the controller no longer deals out leaderships when a loop is full.

**The problem.** With imports running, the p99 of all writes was half a second or more. And on large machines writes were shed while cores were idle.

## Imports were starved, not slow

We expected to find the loop held up by large commits. On 6 two-core machines, one cell a region, at a quarter of the records and rates,
the imports' write p99 was 2,458 ms. But the median was 5.9 ms, reads were as quick as ever, and the servers were no busier than before.
The wait was in [admission](admission.md). Bulk commits were paced by how the other writes fared. Any slowness braked that pace to its floor of 2,500 a
second, where these imports need about 8,400. And a tenant had one queue, so its single writes waited behind its own commits.

- Bulk commits now have their own queue within a tenant, and their own lane.
- They are assured an eighth of the time that the node has for applying, up to 30,000 a second. Beyond that the others' comfort still decides.

Three things were also taken out of the way of small work. They were not timed one by one.

| What | Options | Taken |
|---|---|---|
| Compressing documents, an eighth of a busy leader's loop | On arrival; on a worker after admission | Both, by size ([pack.go](../../internal/core/frontdoor/router/compress.go)). On arrival costs no wake-up, but a flood of large commits would be compressed and then shed |
| A commit of over 24 records read them all, on three replicas, only to check the limit on what it overwrites | Read them ahead, off the loop; know that the limit is out of reach | The second. A tenant's row keeps the size of its largest document |
| A page of 1,000 was read ahead of the gets in its batch, and then left its tenant overdrawn, which sent that tenant's gets to the heavy lane | | It goes to the heavy lane at once, and is not charged |

Before and after in turn, on the same machines, both with the store of segments. Two runs each, not three. Write p99 in ms:

| | Before | After |
|---|---|---|
| Half the peak on cold records | 9.9, 8.8 | 9.5, 8.1 |
| The same with imports: all writes | 1,188, 11.6 | 12.5, 11.4 |
| Single writes beside them | 1,098, 11.1 | 11.9, 10.7 |
| The peak | 17.7, 14.4 | 10.6, 22.1 |
| With 75 pages of 1,000 a second; and the gets' p99 | 12.7, 12.9; 10.7, 10.8 | 11.3, 12.9; 6.9, 11.0 |
| With one tenant taking a third | 11.1, 11.1 | 12.9, 11.0 |
| Twice the peak | 18.4, 18.9 | 19.5, 20.0 |

The old pace collapses in some runs and not in others, so what was gained is that it cannot; `TestAModestImportIsNotBlamedForWhatItDidNotDo` holds it to that.
No other row shows a difference beyond the noise. At a quarter of the rates the hot tenant is a quarter as hot, so that row says little of the full size.
A large far write takes a second round trip, so far writes' p99 is 153 ms during imports, before and after.

## Three loops for a cell

*This was [later removed](who-leads.md#nothing-moves-for-load).*

[One node leads a whole cell](one-leader-a-cell.md), and its loop did about 2.3 times the work of a follower's. So when a leader's loop is over 60% busy for
ten seconds while most of its cores are idle, the controller deals its shards out. Clients follow, since routes come from the placement.

We had no large machines to try it on. So it was run on the two-core ones, with the condition about idle cores switched off: one cell a region,
8,000 tenants, and few reads. The whole peak is 25,000 writes a second.

| Write p99, ms; missed | One leader | Dealt out |
|---|---|---|
| 45,000 writes a second | 69, 35, 105; none | 3,818, 29, 46; 15% in the first |
| 65,000 | 4,162, 864, 3,342; 2.6%, 0.03%, 7.8% | 3,572, 295, 342; 17% in the first |

The first run with dealing was overloaded from its first seconds, well before anything was dealt out at 18 s. The other two held a load that one leader shed.
The gain should be greater where cores are spare, but **that was not measured**, and neither was the collapse on eight-core machines seen again.

**That first run also reported a wrong answer, and its cause is not known.** In one busy tenant, about 11 s in, a write had been applied that the generator had
ended as not applied. Nothing was lost, and the regions converged. Either a refusal lacked `outcome_unknown`, or the generator is wrong to take a failed
`if_absent` as proof that an earlier attempt will not apply.

## A stampede that a change of timing exposed

`make simulate-load SEED=6` began to fail, though nothing near it had changed; 99 other seeds of the same fault passed, and all 100 before the change.
A restarted node passes reads on to the other region, and until it has a floor each is a quorum read at the leader. A trace showed 600 to 700 a second
timing out there. An answer that comes late sets no floor, so the load sustained itself. Now one read of a shard goes for the floor and the others wait
for it. That seed and the first 90 pass.

## Not done

- **Applying in parallel with the loop.** Shards apply in parallel with each other, but the loop waits for them. The router and the mirror read a shard's state in some
  eighty places, and each checkpoint, snapshot and erasure would have to wait for a batch under way. The wait was at most two fifths of a busy leader's loop.
  So a commit's conditions still read their records while the loop waits, and on a cold disk that is slow.
- **Less CPU for each write.** After compression the loop's profile is flat: allocation a fifth, reading the clock a tenth, sending a tenth. Hashing a key twice and
  rewriting tenants' rows were each under 3%, and were left.
- **A connection of its own for bulk.** A long page or a large commit still shares its client's connection, and large commits are validated ahead of what follows them there.
