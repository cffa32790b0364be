// Package limits holds every bound on what a client or a peer may ask of a node, and the timeouts that
// depend on one another across packages, including the Go client's (timeouts.go).
package limits

import (
	"cmp"
	"time"
)

// What one request may hold.
const (
	NameLength          = 256 // of a tenant or a key
	IdempotencyKeyBytes = 256
	RecordBytes         = 1 << 20
	CommitOps           = 1000
	CommitResolves      = 1000
	CommitBytes         = 4 << 20  // of all a commit's documents
	OverwrittenBytes    = 24 << 20 // of the records that one commit replaces, which its undo must hold
	NamedTenants        = 20       // of those in transit, in a status
	MoveTenants         = 100_000
	AfterEpoch          = 1 << 62 // that a new tenant is to begin above; HTTP has 63 bits for an epoch, and half are left for its raises

	RestoredEpoch = AfterEpoch + 1<<61 // the same in a restore, whose tenant may have begun at that limit

	OpaqueBytes = 1024 // of a token, an ETag, a cursor or an id
)

// What a commit may ask its tenant's owner to work out. The documents that result are bounded as those of puts are.
const (
	PathBytes      = 1024
	CommitFields   = 10_000      // the names in its paths, and the members of its patches and conditions
	InspectedBytes = CommitBytes // of the documents that it looks into, each counted once
)

// What a tenant's indexes may hold.
const (
	Indexes     = 8
	IndexFields = 4
	// IndexedBytes is what a record's values in one index may take: the bytes of strings, and the digits of numbers.
	IndexedBytes = 512
	// CommitIndexBytes bounds the rows that one commit removes and adds.
	CommitIndexBytes = 4 << 20
	// IndexQueryBytes bounds each of a query's eq, start and end, and its cursor.
	IndexQueryBytes = 4 << 10
)

// What one page may hold. A page takes at least one item, however large.
const (
	PageItems        = 1000
	DefaultPageItems = 100
	PageBytes        = 4 << 20
	// DecodedItemBytes is what an operation or a tenant counts for besides its own bytes. A delete can be five bytes on
	// the wire.
	DecodedItemBytes = 256
	// SnapshotPageItems is never reached before PageBytes.
	SnapshotPageItems = PageBytes / DecodedItemBytes
)

// How many shards a page of the ledger's summary asks at once. Its cursor names a shard and a tenant for each.
const (
	SummaryLanes       = 16
	SummaryCursorBytes = SummaryLanes * (NameLength + len("4294967295.,"))
)

// What a cursor of the change feed may hold. With the longest names and offsets, it still fits in HeaderBytes.
const (
	FeedShards      = 400
	FeedCursorBytes = 15 << 10
)

// BriefRetention is how long the logs keep an entry whose room is wanted, or that a deleted tenant's purge waits for.
const BriefRetention = 5 * time.Minute

// FeedWait is how long a follower of the change feed waits for an item, unless it says otherwise.
const FeedWait = 5 * time.Second

// StrandedContextBytes bounds the documents that an item of the ledger shows beside its own: what it
// overwrote, and what its records hold now. There is room for a whole commit of each.
const StrandedContextBytes = 2 * CommitBytes

// What the writes of a tenant with a quota may take on a disk before the other region has them: so much at once, and
// more for each second that they wait.
const (
	UndeliveredBytes          = 64 << 20
	UndeliveredBytesPerSecond = 4 << 20
)

// Page returns how many items a request with this limit may be given.
func Page(limit uint32) int { return int(min(cmp.Or(limit, DefaultPageItems), PageItems)) }

// What a region's directory may hold.
const (
	Nodes             = 4096
	RunningOperations = 64  // moves and failbacks, and as many replays
	RunningDeletions  = 500 // They wait for as long as the other region is away.
	KeptOperations    = 1000
)

// Credentials is how many may ever be put, and CredentialBytes what they may take. Revoking is never refused.
const (
	Credentials              = 400_000
	CredentialBytes          = 44 << 20
	CredentialsBeforeUpgrade = 100_000
)

// Shards is the most shards that a cluster may be created with.
const Shards = 4096

// DefaultShards spreads evenly over 3, 4, 6, 8, 12, 16, 24 or 48 nodes a region.
const DefaultShards = 48

// MessageBytes bounds one message between processes. The largest is a stranded commit with what it overwrote.
const MessageBytes = 64 << 20

// SmallWriteBytes is the largest write that even a new connection carries over the link within RemoteWriteWait.
const SmallWriteBytes = 32 << 10

// TimeForSize is how much longer than a small one a write of so many bytes may take to reach the other region.
// A large one gets a few seconds to wait behind others, and the time that it needs at 4 Mbit/s.
func TimeForSize(bytes int) time.Duration {
	if bytes <= SmallWriteBytes {
		return 0
	}
	return 5*time.Second + time.Duration(bytes)*2*time.Second>>20
}

// LongestWrite is what the largest write may take to cross the link to its owner, and back if it is for both regions.
func LongestWrite() time.Duration { return 2 * (WriteWait + TimeForSize(RequestBytes)) }

// What a client may send at once. The largest commit fits in a request, with its keys and conditions.
const (
	RequestBytes  = 6 << 20
	BatchBytes    = 8 << 20
	BatchRequests = 4096
	MessageFields = 64 // of one protobuf message, known or not, besides the items of its lists
)

// What clients may hold of a node.
const (
	ClientConnections = 16384 // of HTTP and gRPC together, if the memory budget allows so many
	LastingCalls      = 256   // streams and long polls on one connection of gRPC
	TokenlessCalls    = 16    // of gRPC reflection
	HeaderBytes       = 16 << 10
	HeaderFields      = 128     // names in a gRPC call's metadata, or parameters in a query
	StreamRequests    = 1 << 15 // on one stream, from their arrival until their answers are sent
)

// How slow a client may be.
const (
	HeaderTime   = 10 * time.Second // for the handshake and a request's headers
	TransferTime = 30 * time.Second // to send a request, or to take an answer
	IdleTime     = 2 * time.Minute
)

// The bounds on a tenant's sequences.
const (
	Sequences = 10_000
	// UnreplicatedNumbers is how many it may be given that the other region does not have. A takeover skips as many.
	UnreplicatedNumbers = 5_000_000
	// HighestNumber is exact as a double, and so in any JSON parser.
	HighestNumber = 1<<53 - 1
)
