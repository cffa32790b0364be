package cache

import (
	"cmp"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Shared is the part of a replica that the loop, the worker and the readers all use. Each field either never changes,
// or is atomic.
type Shared struct {
	ID uint32
	// DefaultMaxBytes, unless zero, is the quota of tenants that have none of their own.
	DefaultMaxBytes uint64
	// TrialBytes is the memory for trying the replays of one tenant (reads/ledger_summary.go).
	TrialBytes int
	// ClusterLevel returns the feature level that this node knows to be in use. It must be safe from any goroutine.
	ClusterLevel func() release.Level
	// TellExpiry is set by the simulator, since no client is told of such a write. It is also given the token of the
	// tenant's write before that. Both last only for the call.
	TellExpiry func(write *pb.Change, after string)

	M        machine.Machine
	Group    *replica.Group
	Region   pb.Region
	Prefix   []byte
	Proposer uint64 // random, and the high bits of the ID of each of this replica's proposals

	Library        *compression.Library
	LastDictionary atomic.Uint64

	TenantMemory *TenantMemory
	// Tenants is the workspace's cache, as of the last batch that was committed.
	Tenants atomic.Pointer[Tenants]

	// As with a tenant's rows, the store is always between these two views.
	Behind, Ahead atomic.Pointer[View]
	Served        atomic.Uint64 // reads and proposals
	Returning     atomic.Bool
}

// SetReturning says whether the region is back from an outage, and still far behind on the other's tenants.
func (s *Shared) SetReturning(returning bool) { s.Returning.Store(returning) }

// Requests counts the reads and proposals that the replica has served. Safe from any goroutine.
func (s *Shared) Requests() uint64 { return s.Served.Load() }

// History returns that of the shard's Raft group, or zero if none has begun. Safe from any goroutine.
func (s *Shared) History() uint64 { return s.Behind.Load().History }

// Level returns the feature level at which a command that is proposed now would be applied, at least. Safe from any
// goroutine.
func (s *Shared) Level() release.Level { return max(s.Behind.Load().Level, s.ClusterLevel()) }

// NameDictionary counts on from a random number, so that no caller can choose a name. Safe from any goroutine.
func (s *Shared) NameDictionary() uint64 { return s.LastDictionary.Add(1) }

func (s *Shared) DescribeTenant(name string, r *keyspace.Row) *pb.Tenant {
	return &pb.Tenant{
		Name: name, Home: r.Home, FirstHome: r.FirstHome, Creation: r.Creation, FirstEpoch: r.OriginalEpoch(),
		Owner: r.Owner, Epoch: r.Epoch, Seq: r.Seq, Shard: s.ID,
		Records: uint64(r.Size.Records), Bytes: uint64(r.Size.Bytes), MaxBytes: r.Quota.OrDefault(s.DefaultMaxBytes).MaxBytes(),
		OwnQuota: r.Quota != 0, IndexBytes: uint64(r.IndexBytes),
	}
}

// Owner returns the region that may write a tenant, or create it, and the tenant's epoch, which is zero if
// it does not exist. It never reads the store, so if the tenant is not cached it says only that.
func (s *Shared) Owner(tenant string) (owner pb.Region, epoch uint64, cached bool) {
	claimant, cache := s.Behind.Load().GetClaimant(), s.Tenants.Load()
	switch _, t := cache.Cached(tenant); {
	case t == nil:
		return 0, 0, false
	case t.Deleted: // Either region can refuse its writes, since the name is not used again until both have purged it.
		return s.Region, t.Epoch, true
	case t.Exists():
		return cmp.Or(claimant, t.Owner), t.Epoch, true
	}
	if _, t := cache.Cached(keyspace.Uncreated); t != nil {
		owner = cmp.Or(claimant, t.Owner)
	}
	return owner, 0, true
}

// Terms is how far a shard has followed the takeovers. A lease covers the shard only if it has missed none.
type Terms struct {
	Term ownership.Term
	// Forgotten and TakeoverID are as in its ShardState.
	Forgotten, TakeoverID uint64
	// EpochBumps is the count for which it has raised its epochs.
	EpochBumps uint64
}

// Terms is safe from any goroutine. A read that begins later shows records that are no older.
func (s *Shared) Terms() Terms { return s.Behind.Load().Gist.terms }
