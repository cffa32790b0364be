# 39. A move's outcome was false

`test/stories/moves/move_outcome_test.go` has each of the four ways.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated move was `done` while its tenant was in transit | It had nothing to hand over, and so awaited no delivery | Every move to the other region awaits the delivery of the outbox as it then is |
| A move back was `done`, and the tenant then left its target | The shard had not yet received the first move, and found the tenant at the target | If a tenant seems to be elsewhere, the shard first applies all that its peer shard had written when the order came |
| A move that was carried out was `failed` | Its repeats were refused for the backlog, before anyone looked for the order | A shard that remembers the order answers with its outcome |
| A move was `done` into a region that could not write | Only the link was checked | The target's directory must answer too |

**Cost.** A move that changes nothing takes a round trip longer, and is refused as `unavailable` if the shard cannot catch up in three seconds.

**Found by** an independent review of `cd3f5b49`.
