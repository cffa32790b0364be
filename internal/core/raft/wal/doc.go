// Package wal is a node's write-ahead log: one append-only file, in segments, that all its Raft groups share.
// It is the only thing that a write waits for. The store keeps no log of its own, and after a crash the state
// machines apply again whatever no checkpoint had saved.
//
// The package knows records, segments and damage. Package replica decides what to write, when to sync, which
// segments may go, and how to fill a gap.
//
//   - Open replays every intact record, and returns each group's head and where its entries lie (open.go, replay.go).
//     It tells a torn write from damage (torn.go).
//   - Writes only fill a buffer (log.go). Seal returns the work that makes them durable (sync.go).
//   - Retire gives up the oldest segments (retire.go). A head may keep stretches of them (kept.go).
//   - Workers read entries through a Reader, and search whole files through Files.
//   - Each proposal has a checksum of its own, so it outlives damage to its entry (labels.go). Damaged copies of an
//     entry can be put together (scraps.go).
//
// # The format
//
// A segment is a run of records:
//
//	checksum (8) | length (4) | kind, group, fields...
//
// A retired segment's file is written over under a new number, which spares each sync the file
// system's own journal. What is left of its old contents must then read as the end of the log, and
// those contents include bytes that tenants chose. So the checksums are seeded with a salt, which
// differs for each segment and comes from a secret that never leaves this disk. Were the seed predictable, a tenant
// could fill a document with records for a future segment, and a restart would replay one as soon as
// the log happened to end where it begins.
//
// The first record holds the secret, and so is seeded with the segment's number instead. No payload can
// lie at the start of a file. All segments hold the same secret, and so does a file beside them, since
// there may be only one segment. So damage to that record costs no other.
// A process never appends to a segment that an earlier one began.
package wal
