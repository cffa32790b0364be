// Package node is one real process, a node or the witness: it checks the settings, and starts and
// stops the parts. Nothing here decides anything about data.
//
// It also gathers /metrics. The core's figures, counters included, come by [core.Vitals] and are named in gauges.go.
// Those of requests are in api/meter.go.
//
// A process that is killed at any moment is as safe as one that stops here. Stopping in order only
// spares its clients some retries.
package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/process"
	"tidewell.dev/homeport/internal/node/api"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/system/direct"
	"tidewell.dev/homeport/internal/system/memory"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/system/pace"
	"tidewell.dev/homeport/internal/system/pagecache"
	"tidewell.dev/homeport/internal/system/quiet"
	"tidewell.dev/homeport/internal/system/shm"
	"tidewell.dev/homeport/internal/system/threads"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// drainWait is how long a node which stops waits for the requests that it has taken. No small write takes longer.
const drainWait = limits.WriteWait + limits.OutcomeWait

// The server finds these out for itself, and would merely be slow without them.
var (
	_ api.Reader     = (*core.Core)(nil)
	_ api.Prefetcher = (*core.Core)(nil)
)

type node struct {
	*base
	config   Config
	region   pb.Region
	token    string
	traffic  traffic
	core     atomic.Pointer[core.Core]
	wasReady atomic.Bool
}

// Run is a node's process. It returns when ctx ends.
func Run(ctx context.Context, c Config) (err error) {
	if err := c.check(); err != nil {
		return err
	}
	n := &node{config: c}
	n.region, _ = pb.ParseRegion(c.Region)
	n.base, err = newBase(ctx, c.Common, machine.Site(n.region))
	if err != nil {
		return err
	}
	defer n.logs.Flush()
	n.token, err = certs.ReadToken(c.AdminTokenFile)
	if err != nil {
		return fmt.Errorf("admin-token-file: %w", err)
	}
	folder, err := claimFolder(osfs.FS{}, c.Data)
	if err != nil {
		return fmt.Errorf("data: %w", err)
	}
	defer folder.Close()
	go memory.Govern(ctx, c.Memory)

	p, err := n.startProcess(c.Shards)
	if err != nil {
		return err
	}
	var running *core.Core
	err = p.Begin(func() (err error) {
		running, err = n.startCore(p)
		return err
	})
	if err != nil {
		p.Close(func() {})
		return err
	}
	n.core.Store(running)
	n.registry.MustRegister(&gauges{process: p, core: running, keys: n.keys})
	err = n.serve(ctx, running, p.YieldToLoop)
	p.Close(func() { err = errors.Join(err, running.Close()) })
	return err
}

func (n *node) startCore(p *process.Process) (*core.Core, error) {
	c, url := n.config, "http://"+n.HTTP
	if n.clientTLS() {
		url = "https://" + n.HTTP
	}
	watermark, err := shm.Map(c.Data, c.Cluster+"/"+c.Name, replica.WatermarkBytes)
	if err != nil {
		n.log.Warn("no memory outlives this process, so a restart of most of its cell will be reported as a possible loss", "error", err)
	}
	return core.Start(p, core.Config{
		FS:     direct.New(pagecache.New(osfs.FS{}, memory.Ample)),
		NewJob: pace.Debt(n.debt).NewJob, Dir: c.Data, Watermark: watermark,
		MemoryBytes: int64(memory.Store(c.Memory)), PassedBytes: int(memory.Callers(c.Memory)),
		TenantCacheBytes: int(memory.TenantCache(c.Memory)), HandoverBytes: int(memory.Handovers(c.Memory)),
		MoreHotBytes: int64(memory.HotRecords(c.Memory)), LeastUnsavedBytes: int(memory.LeastUnsaved),
		Cluster: c.Cluster, Shards: c.Shards, Founders: c.Founders, Remote: c.Remote, Witness: c.Witness,
		Zone: c.Zone, GRPC: c.GRPC, HTTP: url,
		ReplaceAfter: c.ReplaceAfter, VouchAfter: c.VouchAfter, ManualFailover: c.ManualFailover,
		Lease: lease.Length(c.Lease), NameIsNew: c.NameIsNew, AllWereDown: c.AllWereDown,
		LogRetention: c.givenLogRetention(), LogBudgetBytes: uint64(c.LogBudget), DefaultMaxBytes: uint64(c.DefaultQuota),
		Version: release.Version(), AtLevel: p.RequireLevel, Mismatches: p.Mismatches, Traffic: n.traffic.read,
		ReadsQueue: n.traffic.readsQueue,
	})
}

// debt says how far the store's compactions are behind, which decides how much they yield to clients.
// A node that is starting has no clients, so they run flat out.
func (n *node) debt() int {
	if running := n.core.Load(); running != nil && (n.wasReady.Load() || running.Ready()) {
		n.wasReady.Store(true)
		return running.Pressure().Debt
	}
	return math.MaxInt
}

// serve answers clients until ctx ends or a listener fails.
func (n *node) serve(ctx context.Context, running *core.Core, yield func()) error {
	httpListener, err := n.listen("http", n.HTTP)
	if err != nil {
		return err
	}
	grpcListener, err := n.listen("grpc", n.config.GRPC)
	if err != nil {
		return errors.Join(err, httpListener.Close())
	}
	server := api.New(api.Config{
		Backend: running, Usage: running.Usage(), Node: n.Name, Region: n.region, AdminToken: n.token,
		MemoryBytes: int(memory.Callers(n.config.Memory)), TLS: n.forClients(), Registry: n.registry, Log: n.log,
		Cluster:    func() string { return n.config.Cluster },
		RemoteURLs: running.RemoteURLs,
		NearURLs:   running.NearURLs,
		Keys:       n.keys,
	})
	n.traffic.server.Store(server)
	go threads.Govern(ctx, 1, server.Resize)

	failed := make(chan error, 2)
	go func() { failed <- server.ServeHTTPOn(quiet.Listener{Listener: httpListener, Yield: yield}) }()
	go func() { failed <- server.ServeGRPCOn(quiet.Listener{Listener: grpcListener, Yield: yield}) }()
	n.log.Info("started", "version", release.Version(), "cluster", n.Cluster, "region", n.config.Region, "peer", n.Peer, "http", n.HTTP, "grpc", n.config.GRPC,
		"data", n.config.Data, "memory", n.config.Memory.String(), "peer_tls", n.keys != nil, "client_tls", n.clientTLS())
	select {
	case err = <-failed:
	case <-ctx.Done():
	}

	n.log.Info("stopping")
	began := time.Now()
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), limits.LongestWrite())
	defer cancel()
	usualEnd := time.AfterFunc(server.Drain(drainWait), func() {
		if !running.MayStopSlowly() {
			cancel()
		}
	})
	defer usualEnd.Stop()
	drained := make(chan struct{})
	running.Soon(func() { running.Drain(func() { close(drained) }) })
	server.Shutdown(drain)
	select {
	case <-drained:
	case <-drain.Done():
		n.log.Warn("stopping with requests unanswered or groups not handed over", "waited", time.Since(began))
	}
	return err
}
