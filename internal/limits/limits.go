// Package limits holds every bound on what a client or a peer may ask of a node.
package limits

import "time"

// What one request may hold.
const (
	NameLength          = 256 // of a tenant or a key
	IdempotencyKeyBytes = 256
	RecordBytes         = 1 << 20
	CommitOps           = 1000
	CommitBytes         = 4 << 20 // of all a commit's documents
)

// What one page may hold. A page takes at least one item, however large.
const (
	PageItems        = 1000
	DefaultPageItems = 100
	PageBytes        = 4 << 20
)

// Shards is the most shards that a cluster may be created with.
const Shards = 4096

// DefaultShards spreads evenly over 3, 4, 6, 8, 12, 16, 24 or 48 nodes a region.
const DefaultShards = 48

// MessageBytes bounds one message between processes. The largest is a stranded commit with what it overwrote.
const MessageBytes = 64 << 20

// How long a request may wait inside a region.
const (
	DefaultTokenWait = time.Second
	LongestWait      = 30 * time.Second // for a token or a log entry
	WriteWait        = 3 * time.Second
	FarWriteWait     = 900 * time.Millisecond
)

// What a client may send at once. The largest commit fits in a request, with its keys and conditions.
const (
	RequestBytes  = 6 << 20
	BatchBytes    = 8 << 20
	BatchRequests = 4096
)
