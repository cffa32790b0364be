# Timeouts that depend on each other, and assertions in production

2027-01-05

## Timeouts

Comments said that a gateway's hold "outlasts a takeover" and that a replica stays current "long enough for an election", but the
numbers lay in seven packages, and nothing noticed if one of them moved. They are now in
[`internal/limits/timeouts.go`](../../internal/limits/timeouts.go), which every layer may import. No value changed.

| Way to check a relation | Where it is used |
|---|---|
| A constant `uint64(longer - shorter)`, which does not compile if it is negative | Between constants. It costs nothing, and no test can be skipped |
| A table that `lease.Length.Check` walks when a node starts | For the waits that follow from `--lease`. A test walks it at every length |
| A test alone | The lease's relations were checked that way before, against a private copy of the time that an election takes |

The relations are between timeouts. They leave out the time that disks and queues take, so they are necessary and not sufficient.

## Assertions

| Invariant | Where | The planted bug that trips it |
|---|---|---|
| A tenant's seq rises by one, under its epoch | `shard/invariants.go` | skip a number in a tenant's order |
| An epoch never falls, and never has a second owner | `shard/invariants.go` | take a tenant over under the epoch that it has |
| The inbox's offsets are contiguous | `shard/invariants.go` | apply a batch twice |
| Raft entries are applied once each, in order | `replica/apply.go` | apply a Raft entry twice |

A panic in a replicated state machine stops every replica, and again after each restart. So we assert only what a bug alone can
break. We left out three checks for that reason. The undo of a write could check the tenant's seq, but both numbers come from the
disk. A handover that arrives from the other region could be asserted as well, but then one region could stop the other's nodes;
the inbox halts the one shard if the handover does not start from the tenant's epoch. The outbox's offsets come from one increment,
so there is nothing to compare them with until the peer shard's inbox does.

Each assertion is one or two comparisons of values that are already at hand. Its cost was not measured.
