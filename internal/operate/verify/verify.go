// Package verify compares the two regions, and the replicas within each.
//
// Each shard's digests say which tenants differ. Under traffic most of those differ only by the
// writes in flight, so they are looked at again, with both regions' records brought to the same
// write. That is skipped while the regions are apart, when it would only wait for each in turn.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	tenantsAtOnce = 8 // of one shard
	// greatestLag is the most, in seconds, that still counts as writes in flight.
	greatestLag = 2
)

// Report is what a comparison found.
type Report struct {
	Tenants uint64 `json:"tenants"`
	Records uint64 `json:"records"`
	// Busy counts the tenants that were being written. Their indexes' rows and their sequences were not compared.
	Busy uint64 `json:"busy,omitempty"`
	// Apart says why the regions cannot be expected to agree, if they cannot.
	Apart       string       `json:"apart,omitempty"`
	Differences []Difference `json:"differences"`
	// Unread names the nodes with a replica that was down, behind or damaged, and so was not compared.
	Unread []string `json:"unread,omitempty"`
}

// Verdict returns nil only if every replica was read, and nothing differs.
func (r *Report) Verdict() error {
	switch {
	case len(r.Differences) > 0 && r.Apart != "":
		return fmt.Errorf("the regions differ, as is to be expected while %s. "+
			"Verify again after `homeport status --wait 10m`", r.Apart)
	case len(r.Differences) > 0:
		return errors.New("the regions differ although they had caught up. " +
			"If they still do on a second run, keep this output and the nodes' logs, and report it")
	case len(r.Unread) > 0:
		return errors.New("not every replica was compared. See `homeport status`, and verify again once it has no alarm")
	}
	return nil
}

// Difference is a tenant that the regions disagree on or, with no tenant, a shard's tables or a replica.
type Difference struct {
	Tenant string `json:"tenant"`
	What   string `json:"what"`
}

// region is one side of the comparison.
type region struct {
	name      string
	client    *client.Client
	snapshots *snapshot.Reader
	turns     turns
}

type comparison struct {
	east, west region

	mu     sync.Mutex
	report Report
}

// Regions compares every tenant.
func Regions(ctx context.Context, cluster *client.Client, progress func(done, shards int)) (*Report, error) {
	c := &comparison{report: Report{Differences: []Difference{}}}
	var err error
	c.east, err = c.meet(ctx, cluster, pb.East)
	if err != nil {
		return nil, err
	}
	c.west, err = c.meet(ctx, cluster, pb.West)
	if err != nil {
		return nil, err
	}
	if east, west := len(c.east.turns), len(c.west.turns); east != west {
		return nil, fmt.Errorf("east has %d shards and west %d, so they are not of one cluster", east, west)
	}
	working, ctx := errgroup.WithContext(ctx)
	for _, r := range []region{c.east, c.west} {
		working.Go(func() error {
			return c.persist(ctx, nil, func(attempt *comparison) error { return attempt.compareReplicas(ctx, r, nil) })
		})
	}
	compareShard := func(ctx context.Context, shard uint32) error {
		return c.persist(ctx, &shard, func(attempt *comparison) error { return attempt.compareShard(ctx, shard) })
	}
	working.Go(func() error { return eachShard(ctx, c.east.turns, c.west.turns, compareShard, progress) })
	if err := working.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(c.report.Differences, func(a, b Difference) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return &c.report, nil
}

func (c *comparison) meet(ctx context.Context, cluster *client.Client, name pb.Region) (region, error) {
	r := region{name: name.Name(), client: cluster.In(name)}
	status, err := c.checkContact(ctx, r, &pb.StatusRequest{Shards: true})
	if err != nil {
		return r, err
	}
	r.turns = turnsOf(status)
	r.snapshots = snapshot.NewDigestReader(cluster, name, lookEvery)
	return r, nil
}

// checkContact asks a region for its status, and notes in the report if that says that the regions are apart.
func (c *comparison) checkContact(ctx context.Context, r region, ask *pb.StatusRequest) (*pb.StatusResponse, error) {
	status, err := r.client.Status(ctx, ask)
	// A node that has just started says that the link is down until its first probe is answered.
	for look := 1; look < looks && err == nil && !status.Link.GetUp() && !c.apart(); look++ {
		time.Sleep(lookEvery)
		status, err = r.client.Status(ctx, ask)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !status.Link.GetUp():
		c.report.Apart = "the link is down"
	case status.Deposed.Valid():
		c.report.Apart = status.Deposed.Name() + " is rejoining"
	case status.Link.GetLagSeconds() > greatestLag:
		c.report.Apart = r.name + " is catching up"
	}
	return status, nil
}

func (c *comparison) apart() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.report.Apart != ""
}

// pair is a tenant's digest in each region, or nil where it is unknown.
type pair struct{ east, west *pb.TenantDigest }

func (c *comparison) compareShard(ctx context.Context, shard uint32) error {
	working, ctx := errgroup.WithContext(ctx)
	working.Go(func() error { return c.compareReplicas(ctx, c.east, &shard) })
	working.Go(func() error { return c.compareReplicas(ctx, c.west, &shard) })
	working.Go(func() error { return c.compareLeaders(ctx, shard) })
	return working.Wait()
}

func (c *comparison) compareLeaders(ctx context.Context, shard uint32) error {
	pairs, tables, err := c.digests(ctx, shard)
	for look := 1; look < looks && err == nil && len(tables) > 0 && !c.apart(); look++ {
		time.Sleep(lookEvery)
		earlier := tables
		pairs, tables, err = c.digests(ctx, shard)
		tables = slices.DeleteFunc(tables, func(d tableDifference) bool { return !slices.Contains(earlier, d) })
	}
	if err != nil {
		return err
	}
	named := namesByTenant(tables)
	if names := named[""]; names != "" {
		c.mu.Lock()
		what := fmt.Sprintf("these tables of shard %d differ: %s", shard, names)
		c.report.Differences = append(c.report.Differences, Difference{What: what})
		c.mu.Unlock()
	}
	working, ctx := errgroup.WithContext(ctx)
	working.SetLimit(tenantsAtOnce)
	for tenant, p := range pairs {
		working.Go(func() error {
			what, err := c.compareTenant(ctx, tenant, p)
			if what == "" && named[tenant] != "" {
				what = fmt.Sprintf("after write %d these tables differ: %s", p.east.Tenant.Seq, named[tenant])
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.report.Tenants++
			if !p.atOneWrite() {
				c.report.Busy++
			}
			c.report.Records += max(p.east.GetRecords(), p.west.GetRecords())
			if what != "" {
				c.report.Differences = append(c.report.Differences, Difference{tenant, what})
			}
			return err
		})
	}
	return working.Wait()
}

// digests has both regions scan a shard at the same time, so that few writes fall between the scans.
// It also returns the tables whose differences no write in flight explains.
func (c *comparison) digests(ctx context.Context, shard uint32) (map[string]pair, []tableDifference, error) {
	var east, west *pb.DigestResponse
	var scanning errgroup.Group
	scanning.Go(func() (err error) {
		east, err = c.east.digest(ctx, shard)
		return err
	})
	scanning.Go(func() (err error) {
		west, err = c.west.digest(ctx, shard)
		return err
	})
	if err := scanning.Wait(); err != nil {
		return nil, nil, err
	}
	pairs := map[string]pair{}
	for _, d := range east.ByTenant {
		pairs[d.Tenant.Name] = pair{east: d}
	}
	for _, d := range west.ByTenant {
		pairs[d.Tenant.Name] = pair{pairs[d.Tenant.Name].east, d}
	}
	return pairs, differingTables(pairs, east, west), nil
}

func (r region) digest(ctx context.Context, shard uint32) (*pb.DigestResponse, error) {
	digest, err := r.client.Digest(ctx, &pb.DigestRequest{Shard: &shard})
	if err != nil {
		return nil, fmt.Errorf("%s, shard %d: %w", r.name, shard, err)
	}
	return digest, nil
}
