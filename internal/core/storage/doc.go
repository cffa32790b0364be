// Package storage holds the keys of one replica of a state machine: its recent changes in memory, and
// the rest in an engine.
//
// It takes the place of a memtable. That is usually a skip list, which keeps every key in order at
// every moment and pays some twenty misses of the processor's cache to add one or to find that it
// lacks one. Changes here need no log, since Raft has one, and are seldom read in order. So they go
// into a hash table, a memtable (memtable.go), which is sorted in bulk when that is needed (order.go). At a
// checkpoint the memtable is sealed and given to the engine (save.go).
//
// The values that are read most are also in one table for all spaces (cached.go). Clients' reads look there before all
// else, and find their values unpacked (unpacking.go).
//
// # Invariants
//
//   - A batch shows all at once, at its Commit. A scan or a snapshot sees one moment.
//   - Memtables reach the disk whole, in order and durably. So after a crash a space is as it was at some Seal.
//   - A memtable is dropped only once the engine has it, and a reader looks at memtables before it looks at the engine.
//   - Whatever the table of hot values has of a key is its committed value.
//   - No byte of a key or a value ever changes, so readers keep them without a copy.
package storage
