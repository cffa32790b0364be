# 77. A move that had failed ran again

**How it showed.** In three ways, each suspected from the code and then told as a story.

- A move is accepted, and its shard then has too long a backlog for 30 s, so the operation fails. East's directory, or all of East, returns on disks from when the move was running. The tenant then goes to West, though its operator was told that it had not moved.
- West has the tenant, and East dies before it hears that. After the takeover the operation said `failed`, and counted no tenant.
- A move is done, and East returns on disks from during it. It then said `failed` too.

**Cause.** Only the directory knew that an operation had given up, and it gave up at a takeover without asking its shards. They could not have told it: a shard's memory of its orders took no notice of a rejoin, and did not survive a re-seed.

**Fix.** The outcome of every order is an entry of the shard's log: it is carried out, or it is cancelled (`shard/orders.go`). The operation hears of either only once the other region has that entry.
Both regions remember the last 64 orders of both logs. A rejoin turns a stranded order into a cancelled one, and a re-seed brings the survivor's memory with the snapshot.
After a takeover the operation waits for the rejoin, and then asks each shard that had not answered (`failover/move.go`). So its count is what is in force:

| What became of a shard's entry | The operation says |
|---|---|
| It had crossed, and its target then took over | `done`, if all did |
| It is stranded, or was lost with its disks, or was never made | `failed`, without those tenants |
| It is in force, but the other side then took the tenants over | `failed`, with those tenants, whose home has changed. Its `detail` says to fail back |
| It changed only homes, and is stranded | The same, since the survivor makes such a change again |

A first fix had the shard cancel the order, and failed the operation at once. That was lost if the whole region returned on old disks before the entry had crossed.
Refusing every order after a restart on unproved disks would close that too, but would fail a move that a power loss had only interrupted.

**Holes in the fix.** `homeport move`, `failback` and `bench` followed such an operation until the rejoin, so for ever if the region was dead. They now end with an error that names it.
Nothing had demanded that a waiting operation ends at all. The simulator now does, after every recovery.

A shard that had answered was never asked again. While the operation waited for another, that shard could take its tenants back to re-seed its peer shard, which the directory does not hear of, and the operation still ended `done`.
An operation of several shards now ends with a survey of their terms, and fails as in the table's third row.

**What cannot be known.** A shard's memory is bounded. If it has had 64 later orders, as it may under a directory on old disks or while the operation awaits a rejoin, the operation ends in a new state, `unknown`, where it used to say `failed`.
So does a change of homes alone that may have been lost with its disks, since a disk that returns would make it again. And if both regions return on disks from before a cancellation, it is [lost like any write of which no copy is left](../findings/loose-ends-moves.md#a-failure-that-both-regions-have-lost), and a possible loss is listed.

**Tests.** `test/stories/moves/failed_move_test.go`, and five planted bugs. [The checker](../../docs/development/testing.md) no longer excuses a `failed` that a takeover cut short, or that met one region's old disks.
Three tests had waited for `failed` while the other region could not know of it, and now wait for the backlog or the heal first. One had demanded `failed` of a move that was done.

**Cost.** A move that gives up stays `running` until its backlog has drained, and one that a takeover cut short until the deposed region has rejoined, on empty disks if need be. The latter does not count towards the 64 operations that may run at once.
An operation of several shards is `done` one survey later, and only while each of them has a leader.
A shard that finds nothing to move now adds a `move` entry with no tenants to its log. An entry, a command, a shard's state and status, and an operation's record have new fields.

**Found by** a developer, in reading the code.
