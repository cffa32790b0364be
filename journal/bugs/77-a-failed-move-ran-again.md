# 77. A move that had failed ran again

Still open, if a takeover cuts the move short, or its region loses its disks just after it has failed.

**How it showed.** It was suspected from the code, and then told as a story. A move is accepted, and its shard then has too long a backlog for 30 s, so the operation fails. The backlog drains.
East's directory, or all of East, returns on disks from when the move was running. The tenant then goes to West, though its operator was told that it had not moved.

**Cause.** Only the directory knew that the operation had given up. The shard remembered the orders that it had carried out, and had no reason to refuse this one.

**Fix.** An operation gives a shard up only once that shard has cancelled the order through its log (`shard/handover.go`, `failover/move.go`). If the shard finds that it has carried the order out, the operation counts that instead.
The cancellation also adds a `move` entry with no tenants to the outbox. If the shard itself returns on older disks, its peer shard has more of the log, so it is re-seeded in a new term, in which the order is refused.

**Tests.** `TestAMoveThatFailedDoesNotRunAgainOnOldDisks`. The checker now [judges the outcome of every operation](../../docs/testing.md) too.

**Cost.** Such a move fails one commit later, and stays `running` while its shard cannot commit. A command and a shard's record of an order each have a new field.

**What is open.** Each of these has a test in `internal/core/failed_move_test.go` that is expected to fail.

- A takeover or a re-seed fails the operation at once, though its last orders may have been carried out. It then counts fewer tenants than it moved, and its `detail` says to see where they are. The checker allows that.
  To count them, the operation would have to stay `running` until the rejoin, and a re-seed would have to keep the shard's record of its orders. That was not tried.
- If a whole region returns on old disks before the cancellation has crossed the link, the failure is lost like any write that had not crossed. The operation is then `running` again, and is carried out.
  It could stay `running` until the entry has crossed. But a backlog is what makes it fail, so it would never fail while that lasted. That was not tried either.
