# 47. The ledger misjudged replays

Five faults, each with a test in `test/stories/ledger/decisions_test.go` or `replay_order_test.go`.

| How it showed | The cause | The fix |
|---|---|---|
| The replay of an item that had just been listed was `not_found` | The deposed region lists its writes before the owner has them | It is `unavailable` until the owner's ledger is complete |
| `conflict` was null, and the replay was refused | The verdict left out the quota | A new conflict, `quota` |
| A forced write entered a tenant that may be somebody else's | Force skipped the question of whose tenant it is | It is refused until the creation has been forced |
| After one item was forced over a client's write, the next replayed with no force | Only a record's last write was judged | A replay, and a write with a key to a watched tenant, says what it replaced (`shard/order.go`). That also covers a client's retry over a newer write |
| After 100,000 replayed deletes the remaining items were `unknown` | Replays used up the tombstones | Their tombstones are always kept, and are not counted. The ledger's own size bounds them |

**What it cost.** Each item of a run that is older than a client's write must be forced. What a write replaced is one number for all its records, so a forced or retried commit of several records can make a later item conflict on
a record that no client touched. While a shard has a watched tenant, a write with a key reads its tenant's watch, and if that is watched, the tombstones of the records that it finds absent.

**Found by** an independent review of `cd3f5b49`.
