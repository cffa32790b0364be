// Package core assembles the deterministic part of a node on a machine, real or simulated.
//
// The parts are the packages beneath it. A write goes one way through them: router, admission,
// shard, replica, and then mirror, to the other region's shard. docs/development/architecture.md has the map.
package core

import (
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router"
	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/failover"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/core/shard/rebuild"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What the logs keep unless the Config says otherwise. The budget, which counts entries before
// compression, is over half as much again as a node of a full-size cluster adds in twenty minutes at peak.
const (
	DefaultLogRetention   = 24 * time.Hour
	DefaultLogBudgetBytes = 4 << 30
)

// withoutDirectory is the handicap of a shard's replica that cannot reach the directory. If it led, it would get no
// grant and take no write, so this outweighs all troubles in reaching the other region.
const withoutDirectory = 100

// Config is what the parts of a node are told. Each field is described where it is used.
type Config struct {
	FS          vfs.FS
	Dir         string
	NewJob      func() (rest func())
	Cluster     string
	MemoryBytes int64
	PassedBytes int
	Shards      int
	Watermark   []byte
	VouchAfter  time.Duration

	TenantCacheBytes, HandoverBytes int
	MoreHotBytes                    int64
	LeastUnsavedBytes               int

	Founders, Remote []string
	Zone, GRPC, HTTP string
	ReplaceAfter     time.Duration

	Witness        string
	ManualFailover bool
	Lease          lease.Length
	NameIsNew      bool
	AllWereDown    bool

	LogRetention       time.Duration
	LogBudgetBytes     uint64
	DefaultMaxBytes    uint64
	UndoStepEntries    uint32
	StepTenants        uint32
	SnapshotPieceBytes int
	LongestTick        time.Duration
	FilterDelay        time.Duration
	ActsLarge          bool
	TellExpiry         func(write *pb.Change, after string)

	Version     string
	NewestLevel release.Level
	AtLevel     func(release.Level)

	Traffic    func() *pb.NodeTraffic
	Mismatches func() []string
	// ReadsQueue is as in replica.Config.
	ReadsQueue func() bool
}

// Core is a running node, less its listeners.
type Core struct {
	region    pb.Region
	host      *replica.Host
	directory *directory.Service
	lease     *lease.Service
	router    *router.Router
	driver    *failover.Driver
}

// Start opens the node's store and starts its parts. It runs on the loop.
func Start(m machine.Machine, c Config) (*Core, error) {
	m = machine.NewMetronome(m, limits.RaftTick)
	d := directory.New(m, directory.Config{
		Shards: c.Shards, Founders: c.Founders, Remote: c.Remote, Zone: c.Zone, GRPC: c.GRPC, HTTP: c.HTTP,
		ReplaceAfter: c.ReplaceAfter, Version: c.Version, NewestLevel: c.NewestLevel, FS: c.FS, Dir: c.Dir,
		NameIsNew: c.NameIsNew,
	})
	l := lease.New(m, d, lease.Config{
		Length: c.Lease, Witness: c.Witness, ManualFailover: c.ManualFailover, NameIsNew: c.NameIsNew,
		DisksNeverRestored: c.VouchAfter > 0, AllWereDown: c.AllWereDown, ActsLarge: c.ActsLarge,
	})
	var host *replica.Host
	control := admission.New(m, func() admission.Conditions {
		return admission.Conditions{
			Strained: host.Pressure().Strained, Cut: !l.Standing().LinkUp, Applying: host.Applying(),
			SpareCores: host.SpareCores(), OwnSpareCores: m.Spare(),
		}
	})
	link := mirror.New(m, d, l, control, mirror.Config{
		Retention:              cmp.Or(c.LogRetention, DefaultLogRetention),
		RetentionBeforeUpgrade: cmp.Or(c.LogRetention, limits.BriefRetention),
		BudgetBytes:            cmp.Or(c.LogBudgetBytes, DefaultLogBudgetBytes),
		UndoStepEntries:        c.UndoStepEntries, SnapshotPieceBytes: c.SnapshotPieceBytes, LargeBatchBytes: c.HandoverBytes / 4,
		WindowBytes: mirror.WindowBytesFor(c.MemoryBytes), LongestTick: c.LongestTick, ActsLarge: c.ActsLarge,
	})
	mismatches := func() (alarms []string) {
		if c.Mismatches != nil {
			for _, mismatch := range c.Mismatches() {
				alarms = append(alarms, alarm.ReleaseMismatch.Sayf("%s", mismatch))
			}
		}
		if refusal := l.SettingsRefused(); refusal != "" {
			alarms = append(alarms, alarm.SettingsDiffer.Sayf("%s", refusal))
		}
		return alarms
	}
	r := router.New(m, c.Shards, router.Parts{
		Admission: control, Directory: d, Lease: l, Mirror: link, Traffic: c.Traffic, Mismatches: mismatches, PassedBytes: c.PassedBytes,
		TenantCacheBytes: c.TenantCacheBytes, HandoverBytes: c.HandoverBytes, DefaultMaxBytes: c.DefaultMaxBytes, Usage: &quota.Usage{},
		StepTenants: c.StepTenants, FilterDelay: c.FilterDelay, TellExpiry: c.TellExpiry,
	})
	handicap := func(id replica.GroupID) uint32 {
		if id == replica.DirectoryGroup && l.MissesWitness() {
			return link.Handicap(id) + 1
		}
		if id != replica.DirectoryGroup && d.LeaderIsSilent() {
			return link.Handicap(id) + withoutDirectory
		}
		return link.Handicap(id)
	}
	host, err := replica.Open(m, replica.Config{
		FS: c.FS, Dir: c.Dir, Cluster: c.Cluster, Shards: c.Shards, MemoryBytes: c.MemoryBytes, JobBytes: c.HandoverBytes,
		Resolve: d.Resolve, Handicap: handicap, Watermark: c.Watermark, VouchAfter: c.VouchAfter, NewJob: c.NewJob,
		MoreHotBytes: c.MoreHotBytes, LeastUnsavedBytes: c.LeastUnsavedBytes,
		NewestLevel: c.NewestLevel, AtLevel: c.AtLevel, NeedsSteadyLead: r.NeedsSteadyLead,
		ReadsQueue: c.ReadsQueue, SendingHeldUpFor: link.HeldUpFor,
		RemoteReplicas: link.RemoteReplicas, Recall: rebuild.Recall, Unsent: link.Unsent,
		Rebuild: rebuild.FromProposals, Scavenge: rebuild.Scavenge, Splice: rebuild.Splice, Adjoins: rebuild.Adjoins,
		Labelled: salvage.NeedsLabel, ContentBytes: shard.DocumentBytes,
		Isolated: l.Isolated, HasWitness: c.Witness != "", ActsLarge: c.ActsLarge,
		NoSuccessorIsHidden: l.NoSuccessorIsHidden, DirectoryInForce: d.InForce, HasMoved: d.HasMoved,
		CanReseed: func(id replica.GroupID, summary []byte) bool {
			if id == replica.DirectoryGroup {
				return d.RemoteIsLed()
			}
			return link.CanReseed(id, summary)
		},
		NewStateMachine: func(g *replica.Group) replica.StateMachine {
			if g.ID() == replica.DirectoryGroup {
				return d.NewStateMachine(g)
			}
			return r.NewShard(g)
		},
	})
	if err != nil {
		return nil, err
	}
	link.CallRoll, link.Rescuing = host.CallRoll, host.Rescuing
	link.Keeping = host.Keeping
	link.Disk, link.Level = host, host.Level
	driver := failover.New(m, d, l, r)
	r.Start(host, driver)
	core := &Core{region: m.Self().Site.Region(), host: host, directory: d, lease: l, router: r, driver: driver}
	d.SetAlone(core.alone)
	d.SetWorkCounter(r.Work)
	d.Start(host)
	return core, nil
}

// alone reports whether a region that was away may judge callers without asking the other. Unless it has a lease or an operator's
// word, the other may have gone on without it, and have been the only place where a secret could be revoked. A word says nothing of a later absence.
// A word for the disks does not count, since it is true of old ones that are all that is left.
func (c *Core) alone() (alone, vouched bool) {
	standing := c.lease.Standing()
	inCharge := c.lease.Holds(standing.Term) || standing.Vouched && !standing.Absent && standing.Deposed != c.region
	return inCharge && !standing.Waiting && !standing.RemoteDirectoryUp, standing.Vouched
}

// Submit answers requests that are valid and authorized; see router.Router.Submit. Safe from any goroutine.
func (c *Core) Submit(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	c.router.Submit(actor, requests, reply)
}

// Read and Post are the two halves of Submit; see router.Router.Read. Both are safe from any goroutine.
func (c *Core) Read(requests []*pb.Request, take func(*pb.Response) (more bool)) {
	c.router.Read(requests, take)
}

func (c *Core) Post(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	c.router.Post(actor, requests, reply)
}

// Soon runs f on the loop, after what the loop is doing now. Safe from any goroutine.
func (c *Core) Soon(f func()) { c.router.Soon(f) }

// Usage is the account of the time that callers have taken, which the node's server shares. Safe from any goroutine.
func (c *Core) Usage() *quota.Usage { return c.router.Usage }

// Ready reports whether the node has a current replica of every group that it should hold, so that another
// node may be stopped. Safe from any goroutine.
func (c *Core) Ready() bool { return c.directory.KnowsPlace() && c.host.Ready() }

// Drain readies the node for a planned stop; see router.Router.Drain. It runs on the loop.
func (c *Core) Drain(done func()) { c.router.Drain(c.host, done) }

// MayStopSlowly reports whether Drain may need limits.LongestWrite. Safe from any goroutine.
func (c *Core) MayStopSlowly() bool { return c.router.MayStopSlowly() }

// Avoided reports whether clients would do better in the other region. Safe from any goroutine.
func (c *Core) Avoided() bool { return c.router.Avoided() }

// CutOff reports whether this node has lost touch with its region's directory. Safe from any goroutine.
func (c *Core) CutOff() bool { return c.router.CutOff() }

// Level returns the feature level that this node knows to be in use. Safe from any goroutine.
func (c *Core) Level() release.Level { return c.directory.Level() }

// Behind returns the shards whose reads are better sent to another of their replicas. Safe from any goroutine.
func (c *Core) Behind() []uint32 { return c.router.Behind() }

// Pressure says how the node's disk is coping. Safe from any goroutine.
func (c *Core) Pressure() replica.Pressure { return c.host.Pressure() }

// Credential returns the credential whose secret has this hash, or nil; see
// directory.Service.Credential. Safe from any goroutine.
func (c *Core) Credential(secretHash [32]byte) (_ *pb.Credential, trusted bool) {
	credential, trusted := c.directory.Credential(secretHash)
	if credential != nil || c.directory.Revoked(secretHash) {
		return credential, trusted
	}
	// A region without its lease may have been taken over, and the secret made in the survivor.
	return nil, trusted && c.lease.Holds(c.lease.Standing().Term)
}

// RemoteURLs returns the HTTP addresses of a few nodes of the other region. Safe from any goroutine.
func (c *Core) RemoteURLs() []string { return c.directory.Remote().DirectoryURLs() }

// NearURLs returns the HTTP addresses of a few nodes of this region. Safe from any goroutine.
func (c *Core) NearURLs() []string { return c.directory.Near().DirectoryURLs() }

// Vitals is one node's own state, for its metrics.
type Vitals struct {
	Standing    lease.Standing
	HoldsLease  bool
	LeaseLapses uint64
	Pressure    replica.Pressure
	Health      health.Verdict
	Replicas    []replica.ReplicaReport
	// Repaired counts the damaged values that this process has fetched again.
	Repaired uint64
	// Led has the shards that this node leads.
	Led []*pb.ShardStatus
}

// Vitals runs on the loop.
func (c *Core) Vitals() Vitals {
	v := Vitals{Standing: c.lease.Standing(), Pressure: c.host.Pressure(), Replicas: c.host.Replicas(), Repaired: c.host.Repaired()}
	v.Health = c.host.Health()
	v.HoldsLease, v.LeaseLapses = c.lease.Holds(v.Standing.Term), c.lease.Lapses()
	for s := range c.router.Replicas {
		if s.Status().Leading {
			v.Led = append(v.Led, c.router.Mirror.Report(s))
		}
	}
	return v
}

// Replicas visits this node's replicas of shards, for a look inside. It runs on the loop.
func (c *Core) Replicas(visit func(*shard.Shard) bool) { c.router.Replicas(visit) }

// DirectoryDoubted reports whether this node's replica of the directory differs from another. It runs on the loop.
func (c *Core) DirectoryDoubted() bool { return c.directory.Doubted() }

// KnowsMember reports whether this node's cluster map has a member of that name, for a look inside.
func (c *Core) KnowsMember(name string) bool {
	near := c.directory.Near()
	return near != nil && slices.ContainsFunc(near.Members, func(m directory.Member) bool { return m.Name == name })
}

// Operation returns one as this node's replica of the directory has it, or nil, for a look inside. It runs on the loop.
func (c *Core) Operation(id string) *pb.Operation { return c.driver.Operation(id).GetOperation() }

// Close closes the store. It runs on the loop, and nothing may run there after it.
func (c *Core) Close() error {
	c.router.Mirror.Close()
	return c.host.Close()
}
