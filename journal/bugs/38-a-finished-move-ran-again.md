# 38. A finished move ran again on old disks

**How it showed.** East's disks were copied during a move to West. The move ended, and the tenant was moved back. East returned on the copies, and after the failback it moved the tenant to West again.

**Cause.** The old directory had the operation as running, and the re-seeded shard no longer remembered its order.

**Fix.** An order names the term in which each shard passed its dry run, and a shard carries it out in no other (`shard/handover.go`). A re-seed begins a new term, so the operation moves nothing more, and [says what it had moved](77-a-failed-move-ran-again.md).
The first attempt failed every operation after a restart on unproved disks. That also ended a move that an ordinary power loss had only interrupted.

That left a hole. A shard remembers 64 orders, so a directory that alone returned on older disks still repeated its move. An order now also names the last one that the shard had carried out
by its dry run, and the shard refuses it once that has been forgotten.

There was a second. A shard did not remember an order that found nothing to move, such as a repeated move, or a failback in a shard with no tenant away.
A directory on older disks sent it again, and it then gave up a tenant that had come back since. Such an order is now remembered like any other.

**Tests.** `TestAFinishedMoveDoesNotRunAgainOnOldDisks`, `TestAFinishedMoveDoesNotRunAgainOnceItsShardHasForgottenIt` and `TestAnOrderThatMovedNothingDoesNotRunAgain`.

**Cost.** A move fails if one of its shards is re-seeded before it has done its part, and ends as `unknown` if one has had 64 later orders by then. An operation that was accepted before this change names no term.

**Found by** an independent review of `cd3f5b49`.
