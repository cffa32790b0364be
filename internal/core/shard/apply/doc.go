// Package apply turns a shard's commands into changes of its keys and its state. Nothing else writes them.
//
// A Worker takes one batch of Raft entries at a time, and makes a Change of it (applier.go, change.go). Each command goes
// through the same steps:
//
//  1. applier.execute hands it to the part that judges it: commit.go for a client's write, handover.go for creations and
//     moves, ledger_replay.go for the ledger, inbox.go for a batch from the other region, takeover.go for recovery.
//  2. If it is accepted, that part appends an entry to the outbox (outbox.go), or to the inbox.
//  3. effects.enact (entry.go) gives the entry its effect, by its kind (kind.go, kind_NAME.go). This step is the same in
//     both regions.
//  4. If a takeover strands the entry, its own region retracts it by its undo (rejoin.go), and both regions file it
//     (ledger.go).
//
// Two things expire. Records do by an index, in indexes_expiry.go, and that is an ordinary write. Idempotency keys do in
// idempotency_expiry.go, and kind_expiry.go is about those alone.
//
// Invariants:
//   - A command's effect depends only on the Raft log: not on the clock, on what is cached, on where a batch ends, or on
//     which replica leads. Whatever the leader alone knows, it puts in the command.
//   - An entry's effect on the shared tables depends only on the entry, and on the entries before it.
//   - A refused command changes no record.
//   - A Change keeps its first error of reading, and then nothing of its batch is committed.
//   - Whatever changes the state beyond the ends of the logs sets Restated.
//
// A Rehearsal runs the same code over a snapshot, and keeps the changes in memory. That is how readers foretell a replay.
package apply
