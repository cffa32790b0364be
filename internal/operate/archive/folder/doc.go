// Package folder keeps the files of an archive.
//
// An archive is a series of generations. Each is one reading of the change feed from its beginning: a copy of every
// tenant, and then every write. So a generation needs no other, and the oldest can be deleted whole.
//
// A generation is a chain of numbered files (chain.go). Each names the number that it follows, and ends with the
// feed's cursors, so a file and the place to go on from become durable together. Within a file, lines are in the order
// of their tenants, and an index leads to each tenant's blocks (file.go). Runs of small files are merged into large
// ones (merge.go), so that a tenant's day is in a few hundred at most. A digest spares a restore most of a busy tenant's
// writes (digest.go).
//
// These hold throughout:
//
//   - A file is made under a new name, written from its beginning to its end, and never changed or renamed.
//   - Every byte that is read is under a checksum. What fails one is a Hole, and is never passed over in silence.
//   - A file is Zstandard, so `zstd -dc` prints its lines.
package folder
