# Reads from one table, where they arrive

2027-01-10

**The problem.** Reads are twelve of every thirteen requests. At `af4c072f` a get in a large batch took 7 to 8 µs of the servers' processors and a list of 20 took 75, against limits of about 1.4 and 15.
[Tuning](cheaper-reads.md) had failed twice, because no part was a quarter of the whole.

## What a read must pass

This list was made before any change, by following a get and a list from the socket to the store.

| Check | Where | How often it must be made |
|---|---|---|
| Bytes are looked at only in a turn at the gate, and the store only in one for reading, which overtakes no read that waits | `conn`, `gate` | Each turn |
| The token is valid, and still is when the answers leave. A gateway's caller, and an admin, are checked again after a read that waited | `exchange.caller`, `batch.recheck` | Each message, and each caller in it |
| The node has not been frozen since the stream began, is not stopping, and its store is open | `task.obstacle`, `admit`, `Server.store` | Each turn |
| The request is protobuf with no unknown, repeated or empty field, and has a bearer only on a gateway's stream | `validate.Measure` | Each request |
| The role allows it, `only_in` names this region, and its names are valid. A tenant's credential carries its scope to the shard | `admit` | Each request |
| All memory that a caller makes the node hold is charged to its tenant or its connection | `quota.Memory`, `conn.Hold` | Whenever something is held |
| One tenant's slow or bulky reads hold up no other tenant's, and no write | `task.split`, `batch.submit` | After each such read |
| The replica had all that its shard had committed 3 s ago | `Shard.Current` | Each request, by a clock read after it arrived |
| The answer is marked unconfirmed unless the lease covers the shard's terms and is granted to its history | `fence` | The same |
| The shard is readable, and no undo, re-seed or purge ran during the read | `Reader.Read` | Each request |
| The token is genuine, of this tenant and not of a deleted one, and its write is applied and was neither stranded nor lost | `reading.admit` | Each request |
| A region that restarted withholds what it may have shown a later state of. A deposed one prefers the other's answer | `regaining`, `weighRecords` | Each request |
| A missing tenant needs a quorum read, and a refused credential the lease | `deniesTenant`, `deniesCaller` | Each such answer |
| The token of an answer names a state in which the record is as shown. A list shows one state of its tenant | `getRecord`, `afterOneWrite` | Each request |
| A stand-in for a lost record, or a lost dictionary, is damage and no answer | `reading.shown`, `Source.Dictionary` | Each record |
| Memory hides no damage: what was cached is forgotten once any is met, and 256 hits a second go to the files | `ForgetCached`, `CheckSomeHits` | Each hit |
| Nothing that was overwritten, deleted by range, rewound or replaced is read from memory | `cachedvalues.go` | Each change |
| Each answer is counted by kind and code, with its wait. Placement counts each shard's requests | `meter`, `Shard.requests` | Each request |
