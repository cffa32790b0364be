// Package shard is the state machine that one region replicates for one shard: its tenants and their
// records, its outbox, its copy of the other region's log, and the ledger of stranded writes.
//
// Every change is an entry of one of the two logs. A command from this region is judged where it is
// applied, and if it is accepted becomes an entry of the outbox; a batch from the other region is
// checked and becomes entries of the inbox. Both then take effect through the same function, enact,
// in the same commit as the entry itself. That is why the regions converge.
//
// Invariants:
//   - Only a tenant's owner adds entries about it, so the two logs never race for one tenant.
//   - Nothing that came through the inbox enters the outbox. That is the loop prevention.
//   - The inbox takes only the next offset, and only under the shard's own term.
//   - An offset of the outbox is not reused within an incarnation. A stranded entry stays where it
//     is, flagged, and crosses the link like any other.
//
// A replica runs in three places, and a Shard embeds one part for each:
//
//	the loop     this package: proposes commands, commits batches, and says what upkeep is due
//	one worker   apply.Worker: turns commands into changes of keys, one batch at a time
//	any reader   reads.Replica: answers from the store and a published view
//
// All three use cache.Shared, and the last two judge by package rules. Imports run only in the order shard, reads, apply,
// rules, cache. The fields of those parts are exported for each other. Code outside this folder uses a Shard's methods.
//
// A commit is compressed on any goroutine and proposed on the loop (commit.go). Once Raft has committed it, the worker
// applies it to a batch. The loop then publishes the view that the store is about to have, commits the batch, publishes
// that the store has reached the view, and answers the proposer (applied.go).
//
// What needs no running shard is in the packages beneath: schema declares the tables, keyspace encodes and reads them,
// ledger says what an item is, numbering which numbers a sequence gives,
// salvage finds the writes that only an old or damaged replica has, and rebuild mends
// damaged values.
//
// A topic has the same file name in each package: ledger*.go, damage*.go, rescue*.go and so on. What only finishes the
// data of an earlier release is in earlier_releases.go.
package shard
