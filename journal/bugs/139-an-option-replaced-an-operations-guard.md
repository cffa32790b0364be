# 139. An option replaced an operation's own guard

**How it showed.** A commit with `client.IfMatch("*")` had an operation with a stale ETag of its own. It was applied, and overwrote a newer record.

**Cause.** The option overwrote each operation's condition.

**Fix.** Two different ETags for one operation are `invalid`, and nothing is sent (`client/options.go`).

**Test.** `TestAnOptionDoesNotReplaceAnOperationsOwnGuard`, in `client`.

**Cost.** Such a commit is refused.

**Found by** an independent tester of the clients, on real processes.
