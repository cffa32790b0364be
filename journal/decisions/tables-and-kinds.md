# Tables and kinds, each declared once

**The problem.** Each switch on an entry's kind did nothing for a kind that it did not name. A new kind could so be enacted, and never undone, filed or rescued. Which tables a re-seed copied, which had labels and which could be done without
were three separate lists. The digest covered 4 of 24 tables, so a key that an undo forgot in any other showed nowhere.

## Tables

`shard/schema` declares each table with four properties, each of its own type and none with a default. Ten are shared, and the digest covers them. Four are regional, and a re-seed leaves them out. Ten are derived: a re-seed copies them, and nothing compares them between the regions.

The idempotency records and the watches cannot be shared. Each region drops those in its own time, so a digest of them would differ at rest. The test of retraction compares them all the same, since no time passes in it.
Three shared tables may differ in ways that mean nothing, such as the order of a list of namesakes. The digest reads them in one form (`scanShared`). To store them so would have needed a migration.

## Kinds

A kind is a type with ten methods, and six or four more if it goes to the ledger or is a setting. None has a default. An unknown kind halts an inbox, has a salvage refused, and keeps a replica that has it from being erased.

| Option | Why not |
|---|---|
| A struct of functions | The compiler does not ask for a field |
| A base type with empty methods | It would skip a forgotten part again |
| A package `kinds` | A kind needs the batch, the rows, the ledger and the audit, so most of `shard` would have had to be exported |
| A method that judges the command | Commands and kinds are not one to one. A replay makes any of five kinds, and an expiry has no command of its own |

The compiler does not reach everything. The ledger still asks `isCreation` where it lists and matches items, and `lost_decisions.go` tells a quota from a home in three places. A third kind of item or of setting must be checked against those.

## What it cost

`BenchmarkApply`, in ns for each put. These are medians of 150 alternating runs on a machine that was busy with other work, so a difference of under 5% would not show.

| | Outbox | Inbox | Allocations for 8,192 puts, outbox |
|---|---|---|---|
| `59cbc9ed` | 3,897 | 1,649 | 70,212 |
| Now | 3,835 | 1,649 | 70,212 |

The first version, `ce917470`, made 78,403 allocations: an entry that is passed through an interface escapes to the heap, at 576 bytes for each put. The committer now reuses one.

## What it found

Bugs [220](../bugs/220-undone-handovers-shortened-a-history.md) and [221](../bugs/221-a-stranded-quota-key-differed-between-the-regions.md). With those fixed, 680 seeds found no table that differed on any replica.
A planted key that the undo forgets now fails `TestSeeds` and `TestEveryKindIsRetractedWithoutATrace`.

Both fixes change what a command stores, and a start applies the log of 0.1.0 again from checkpoints that differ between replicas. So they hold only for commands that have `after_first_release`.
