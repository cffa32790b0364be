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
// Each kind of entry is declared in a file of its own (kind.go). What needs no running shard is in the packages
// beneath: schema declares the tables, keyspace encodes and reads them, ledger says what an item is, salvage finds
// the writes that only an old or damaged replica has, and rebuild mends damaged values.
//
// Commands apply on a worker, through the parts that the applier lists (apply.go).
// Reads run on any goroutine, against the store and a published view.
package shard
