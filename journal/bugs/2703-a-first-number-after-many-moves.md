# 2703. A first number after many moves was not 1

**How it showed.** In a shard that had had a takeover, a later tenant moved 40 times, and its first number was 46,786,528.

**Cause.** [A move catches a tenant's sequences up](2315-three-small-wrong-answers.md) before its history forgets their epoch, but only if it had taken a number.

**Fix.** It does so for any tenant whose first number would still be 1 (level 5, `NumbersFollowMoves`). A backup still says that such a tenant has given none.

**Cost.** One small row for each tenant that has had 16 epochs, all by moves.

**Tests.** `TestTheFirstNumberIsOneHoweverManyMovesCameBefore` and `TestATenantThatHasOnlyMovedPassesItsStrandedFirstNumber`.

**Found by** a model, by reading.
