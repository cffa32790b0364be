# 138. The Go client missed its own replay

**How it showed.** After `Client.Replay` had succeeded, the same client's `Get` of that record was nearly always `not_found`, or had the old document.

**Cause.** The answer to a replay had only the token of the stranded write. No caller could learn that of the new one.

**Fix.** The answer has `made`, which is what a commit's answer has, from the idempotency record of the replay or retry (`madeBy` in `shard/resolve.go`). The client remembers it.

**Test.** `TestAReplayAndItsRepeatGiveTheTokenOfTheNewWrite` in `internal/core/shard`, and `TestAReadWaitsForTheClientsOwnReplay` in `client`.

**Cost.** One more field, and one more read for each replay. A repeat that comes after the key has expired has no token.

**Found by** an independent tester of the clients, on real processes.
