# The ledger and retries in rare cases

2027-01-08. [ledger.md](../../docs/guides/ledger.md) has the usual ones. This is how it stood at `25bedfdd`.

A page of the ledger has `"complete": false`, and the status `"stranded_complete": false`, while more stranded writes may be on their way: from a takeover
until the deposed region is reinstated, while a region lacks its lease, while a shard has no leader or has yet to follow a takeover, and while a replica has writes to file that it rescued from a damaged log, in this region or, if the link is up, in the other. A disk that has yet to return is not known of. An empty page or a `stranded_open` of 0 then proves nothing.

A page is read without a token. It comes from the shard's leader if that answers, and otherwise from a replica that may be up to 3 s behind, as may a leader that has just been replaced. So `current` and `conflict` may lack the latest write. A replay is judged afresh, and `if_current` ties it to what you were shown.

An item is `open`, `replayed`, `discarded`, or `superseded` if its client retried it under the new epoch or a commit resolved it. A retry or a replay that is stranded in its turn
is another item, with the same `idempotency_key` if the write had one; when one of them is made again, the others are `superseded`, and when one is discarded, so are
all that are open. A stranded replay that reaches the ledger after its item was discarded is discarded too. A client's retry that arrives as late is open, since nobody has seen it. So is an item that damage had hidden when another was discarded. If that other was its replay, it can only be discarded.
Two writes that one region accepted under one key, because the key had expired between them, are separate items and are decided separately. No write from before an item supersedes it.

A discard of a write that has been made again answers `superseded`. A discard is answered once both regions have it. In a cut, or while the other region is down, it is saved but `unavailable`, with its outcome unknown: repeat it once that region is back.
If a takeover strands such a discard, its item is open until the deposed region is back, and is then discarded again.

An open item's `conflict` says why a replay without force would be refused just now, and is `null` if it would not be. `conflict_key` names the record, if there is one.

| `conflict` | Means |
|---|---|
| `written` | The record has been put or deleted since the takeover, even if that left the same document or deleted nothing. The replay or retry of an earlier stranded write is no conflict, so a run of writes to one record replays in order. If an earlier takeover stranded that write, only its replay is no conflict: a client that retried it was answered after this item was written. The replay of a rescued write is a conflict like any other write. So is a forced replay or a retry that itself replaced a newer write, to any of its records, unless it is a replay that replaced only replays of writes from before this item's epoch |
| `earlier` | It builds on an earlier item. Once that has been replayed or retried, it is judged again |
| `unknown` | A later write cannot be ruled out. The item is `before_unknown`, or depends on one that is lost to damage, or the record is absent and the tenant's deletes were not all kept: its clients made over 100,000 after one takeover, or the winner of two rival takeovers wrote it before its own |
| `key` | A different write has since used its idempotency key |
| `tenant` | A creation's name has since been created by another request; or a write's tenant was not created again, or its name may now be another's. The write is then refused even by force, unless its creation has been forced. One that does not say whose it is also needs force if its name has had a deletion |
| `quota` | It would take the tenant past its quota. The replay is refused as `quota_exceeded`, even by force |
| `guard` | What it asked fails on the records as they are or, with no `conflict_key`, `resolves` excludes it. The replay is refused as that commit would be, even by force |

Over gRPC a replay may also be `in_order`, as those of `homeport stranded replay` are when it forces several. It is then refused if a record holds an item that was made again and is not known to be earlier, and the tenant has had an open item ever since. It is refused too if a record is absent, and such an item deleted it. A creation is refused if another tenant has its name.

Force decides one item. Once you force an item over a client's write, the later items for that record still conflict, since they too are older than that write.
A stranded replay has every conflict that its original has. A write whose retry was stranded too stands where its first attempt does, for the writes that were stranded with that, whichever item is replayed. What the replay replaced is judged from there too.

An item with `"outcome_unknown": true` was rescued from a damaged Raft log, and no takeover counts it. Its client may have been refused, so its `ops` show
their `if_match` and `if_absent`. Its `term` is 0, its `token` is empty, and a write is replayed only by force, without those conditions.
Its `seq` is 0 too, unless a takeover stranded it. The writes of a disk that returns are filed in the same way.
If such an item also has `"may_be_in_force": true`, nothing tells whether the tenant has the write already, and forcing it may undo later writes.

An item with `"incomplete": true` was made up from its records, because damage had destroyed its entry of the log. It may lack its deletes, its idempotency key and any put that was overwritten since, and is replayed only by force. If a disk turns out to have the entry, the write is also listed whole, with `outcome_unknown`. Replay that one. Its replay or retry supersedes the incomplete items of its puts, and its discard leaves them open. If both are forced, in either order, each record is written once. A write may have one incomplete item for each record, and each is decided apart. Forcing the last supersedes the whole, unless an earlier write to its records is open. A whole that stays open, or is listed later, can be replayed harmlessly. A retry supersedes the items of its puts even with no whole, if their disk still had its idempotency key. Once one has been forced, a retry of the write is `unavailable`, with its outcome unknown, until the whole is replayed, or until all its items are closed and about an hour has passed since the last was forced. A stranded replay of the whole also leaves out what was forced. If it lacks a record that is still to be made, or if a stranded or rescued retry has one that was forced, its replay is `precondition_failed`, even by force: replay the whole. If that is closed, put the records that you still want yourself, and discard the retry.

A tenant's stranded creation is an item too, with `"kind": "creation"`, its `home`, `seq` 0 and no `ops`. Every other item's `kind` is `write`. A takeover counts it in `undone_creations`,
and the status in `creations_open`; neither counts it as a write. It is listed only if `kind` asks for it, and then before the tenant's writes. While the tenant
does not exist, a replay of one of those is `tenant_not_found`, and the `detail` names the creation's id. Its replay creates the tenant again, under a higher epoch, owned by the region that carries it out
until a failback. Creating the name again with the same home and the same `Idempotency-Key` is a retry: it supersedes the item, and the writes are judged against that tenant's records. With another home, another key or none, it may be
somebody else's tenant, so the writes are refused, even by force, until the creation is replayed by force, which leaves the tenant as it is. Until then no tenant's own token sees those items, and a token that was made for the undone tenant is `forbidden` for good.

A closed item gives up its `ops`, so that deleted documents leave the disks, and then says `"emptied": true`. That is a day after its shard last closed an item, and only once none of its tenant's is open and both regions have the decisions. `homeport stranded export` keeps a copy.

Until then an item always shows its own documents. Its `before` and `current` documents may come to 8 MiB. Past that, first every `current` and then every `before` is `null`, and the item says
`"current_omitted": true` or `"before_omitted": true`, as it does if one of them is lost to damage. Its `conflict` is still true, and it can be discarded, or replayed within the limits of a commit. A page of the ledger also ends once it has
read 64 MiB, so it may be short or empty and still have a `next`.

## Replaying what was asked

An item whose commit had an `add`, a `merge`, a `check` or an `if` also has `asked`: its operations as they were sent. Its `ops` show what those left in each record then.
A replay works `asked` out on the records as they are now, so stranded orders come back with the stock right.

| A stranded | Has the conflict `written` if, since the takeover, its record has had |
|---|---|
| `add` | A put, a delete, or a merge that set its path |
| `merge` | A put, a delete, or an add or a merge in a field that it sets |
| `put` or `delete`, or an `add` or a `merge` with an ETag in `if_match` | Any write |

- It has the conflict `earlier` behind stranded writes of just those kinds. So an order that is out of stock holds up no other.
- Every `check`, `if`, `min` and `max` is judged again, even by force, and is the conflict `guard` if it fails. The replay of an earlier item may end that. A `check` of a stranded write's ETag accepts that write made again.
- If a tenant's clients add to or merge over 100,000 different fields after one takeover, items that might conflict with the further ones are `unknown`. An `add` is never in doubt because of adds.
- An `add` that was rescued from damage is not replayed if it may be in force, or if its record has been put from an `incomplete` item: it could count twice. Look at the record, and write what is missing yourself.

## Reconciling in bulk

| Request | Answer |
|---|---|
| `GET /v1/stranded/summary?tenant=` | A page of `{"tenant", "open", "clean", "conflicting"}`, for the tenants that have open items, with `complete` as in the ledger |
| `POST /v1/stranded/replays` `{"tenant": optional}` | 202 with an operation of kind `replay`. It replays every clean item on the servers, each tenant's in order, and never forces one |

An item is **clean** if it would replay without force once the clean ones before it have. A stranded creation counts as an item.
Items that would be closed without a replay of their own, such as the stranded retry of a clean one, are counted as `superseded`.
A summary tries those replays in memory, so it takes about two thirds as long as making them. If a tenant needs more than an eighth of the node's memory budget, or a value cannot be read,
the rest of its items are counted as `unjudged`. A replay has no such limit.

Send the replay to either region; it goes to each tenant's owner. It yields to clients' writes, outlives its leaders, and follows moves.

- `done` counts the items that it has replayed, and `conflicting` those that it has left open. `total` falls as it finds conflicts. A later item can end the conflict of one, so read the summary afterwards, and repeat while it shows clean items.
- It waits for an owner that cannot be reached, and for a rejoin that is under way; `detail` says so. If the deposed region is still away, it replays what the ledger has, and ends with a warning.
- If the link is up, it ends only once both regions have the replays. If a takeover strands some before then, it begins again, and `done` may fall.
- A shard with data that no replica can read is given up after 30 s, and the operation ends as `failed`. Replay that shard's items by their ids.
- While it runs, the same request in the same region returns it again. It cannot be cancelled.

## A commit in place of a stranded write

```json
{"ops": [{"put": "order:7", "value": {"crates": 14}}], "resolves": ["ID"]}
```

This closes the named writes of the tenant's ledger as `superseded`, in the same write. Unless all are open, it is `precondition_failed`. A creation cannot be resolved, nor can a write that may be of another tenant with the same name.
`resolves` is part of what an idempotency key stands for. To the stranded writes that follow, the commit is a later write.

**Only one of the two is ever made.** If a takeover strands the commit, those items are open again, and its own item shows `resolves`. Its replay or retry closes them again. So does a commit that resolves it in turn, which needs them all to be open.
Once one of them is closed in any other way, it has the conflict `guard`, and can only be discarded. So has a stranded retry of a write that was resolved.
A client's retry of such a write is refused as `conflict`, until the item is emptied.

## Idempotency keys in doubt

A region that has taken over, and cannot tell whether a key is over an hour old, as after it was down, refuses it as `unavailable`. That lasts until the other region has rejoined, or the key has surely expired: 62 minutes at most. So are the keys from before a possible loss that may have followed an hour without the other region, until they expire, and any key that is over an hour old while a possible loss is open. So are all keys from before a recovery from disks that may be old, until they expire or `vouch region` is given in both. The outcome of these refusals is `unknown`.

## Quotas

A tenant's `bytes` is the sum of its records' keys and documents, as they were sent and before compression. Like `records`, it is exact as of the write `seq`.
A write that would take `bytes` past `max_bytes` is refused with `quota_exceeded`, and nothing of it is applied. A write that adds no bytes, such as a delete or a
shorter document, is never refused for a quota. The replay of a stranded write is judged like any other write, and its item stays open if it is refused.

A quota also bounds what a tenant's writes take on the disks until the other region has them, as during a cut. That is about two or three times their size. They may take 64 MiB, and 4 MiB more for each second
since the oldest, but no more than about two thirds of the room that a disk has for writes. They may always take as much as the quota. Beyond that a commit is `overloaded`, with nothing applied.
All tenants' backlogs together must also leave room for the other region's: a sixteenth of the disk (1 GiB at most), and as much as they have added to the records. From then on only tenants with a small backlog may write.

A tenant with no quota may write at any speed during a cut, but it cannot take the room of the others either. Its undelivered writes have the same bound of two thirds. And once the room for writes is under a sixteenth of the disk (1 GiB at most)
and under half of its `bytes`, its commits are `disk_full`, with nothing applied, unless they only delete. A quota lets it use that room too.

`{"max_bytes": null}` lifts a tenant's own quota. It then has the nodes' `default-quota` setting, or no limit if that is not set. `max_bytes` shows whichever is in force, and `own_quota` whether that is its own.

Send an `Idempotency-Key` if you may repeat a change. For an hour, a repeat with that key and the same `max_bytes` changes nothing, and is answered with the tenant as it then is. Without one, a repeat could undo a later change.

A quota may be set in either region, also while a disk is full. It holds in both, and through moves and takeovers, since the answer waits until both regions have it. If the audit trail cannot record the change, it is `unavailable`, with its outcome unknown. During a cut only the
owner's region can set it, and answers at once. But if the cut began just as the regions raised their epochs after a restart, a change is `unavailable` until the heal or a takeover. If a takeover then strands the change, the survivor makes it again once the deposed region is back, unless the quota has been set since. If the survivor dies meanwhile, the region that takes over from it does so. Retries of the stranded changes do not count as that, if there were no others, and 32 at most. If the tenant's creation was stranded too, the quota returns with the tenant. The takeover counts it in `undone_quotas`, and names the tenant in `undone_settings_of`.
