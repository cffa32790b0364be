// Package direct writes the Raft log's files straight to the disk, with no thread waiting.
//
// A write and an fsync copy the data to the kernel's cache, find it there again, and keep a thread
// asleep, which Go's scheduler must watch and work around. Here both are one request, O_DIRECT and
// O_DSYNC, whose end arrives through Go's poller as a packet would.
//
// A file named *.log that is opened to read and write must be written with WriteAt alone, and:
//   - What WriteAt has written is durable when it returns.
//   - It keeps all before its offset, but fills the rest of its last 4 KiB block with zeros.
//
// Where the kernel or the file system cannot do this, or the disk has larger sectors, files are the ordinary kind. So
// callers still sync.
package direct
