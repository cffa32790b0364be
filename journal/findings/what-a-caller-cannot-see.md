# What a caller cannot see

2027-01-05

Three small mends, each of something that went wrong without a sign.

## Which token stands for which

The Go client kept one token for each epoch of a tenant: that of the highest `seq`. A region that returns on old disks gives the same numbers out again, under the same epoch.
So the client kept the lost write's token and dropped the new one, and after one `lost` it read with no token at all. On real processes, West then showed a record from before the client's last write.
Writing the test showed the reverse too: if the new `seq` is the higher, the lost token was dropped, and the client was never told of the loss.

| Option | Why not, or why |
|---|---|
| Keep the token of the write that was sent last | A repeat under an old idempotency key is sent last and gets an old token. Concurrent writes have no last. And the loss would go untold |
| Keep every token until a read has asked about it | A client that only writes would grow without bound |
| Have the client parse tokens | Their format would become public |
| **A commit's answer names the span of the log that it is in** | Chosen. It takes nine bytes. Within a span nothing is lost without all that follows it, so there `seq` does decide |

A third case came from asking what else a token stands for. It stands for the client's *earlier* writes too, and some of those survive. After `lost` or `stranded` the client had nothing to wait for,
so a replica that lagged could show less. Those refusals now carry a token of what has survived, over HTTP too. If a second failover cuts that off, the client reports it, though it may be another client's write:
it cannot tell, and one failed read is the safer mistake.

## Losses that left the list

A shard kept its last 16 possible losses, and every power loss adds one. So harmless ones pushed out a real one that nobody had cleared, and its alarm went with it.

We first meant to drop only cleared records. But the regions merge their lists, so a record that one has cleared and dropped comes back, open, from the other; to prevent that needs an agreement on what may go.
We removed the bound instead. A record is about 100 bytes, and comes only with a restart or a re-seed, each of which already adds a span to the shard's state for ever.

A loss now names its tenants: all those of its shard. We wanted to name only those that the region owned, which would be half as many. But the lost disks may have held a move, or a whole takeover, and then nothing
that is left says what the region owned. A list that is too long costs an operator time, and one that is too short is a wrong answer. The names are read as the list is asked for, and are not stored. They make an item large, so the list now has real pages.

## Names that were ignored

`Homeport-Durabilty: both` was answered 200, with one copy. Each route already declared its parameters for the OpenAPI document, so that list is now also what the route accepts. We chose each route's own list over one for the whole API,
because a well-spelt `Homeport-Epoch` on a replay guarded nothing either. gRPC takes no `homeport-` metadata at all. The test tries every route in `/openapi.json` with every other route's names.

**`"if_match": null` is still no condition.** It is the same kind of trap, for a program whose ETag is missing by mistake. But the API has promised that meaning, and many JSON libraries write `null` for every field that is not set,
so to refuse it would break correct programs. An empty string is refused, as before.
