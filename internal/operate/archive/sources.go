package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// source is a tenant, and the region that has most of it.
type source struct {
	tenant *pb.Tenant
	region *client.Client
	reader *snapshot.Reader
	// rival is the tenant as the other region listed it, if that was under another epoch.
	rival *pb.Tenant
	// forBackup is false in an export.
	forBackup bool
	// undone says that the last write which the tenant had when it was listed is no longer in force.
	undone bool
}

// begin takes a snapshot after that write, whose token no other tenant of the name accepts. If the write has been
// undone, it takes what is left.
func (s *source) begin(ctx context.Context) (*snapshot.Snapshot, error) {
	if err := s.weighRival(ctx); err != nil {
		return nil, err
	}
	moment, err := s.reader.Including(ctx, s.tenant)
	if !isUndone(err) {
		return moment, err
	}
	response, err := s.region.Do(ctx, latestTenant(s.tenant.Name, ""))
	if errors.Is(err, client.ErrTenantNotFound) || err == nil && !sameTenant(s.tenant, response.GetTenant()) {
		return nil, errors.New("a takeover or a loss of disks has undone its creation; see `homeport stranded`")
	}
	if err != nil {
		return nil, err
	}
	s.tenant, s.undone = response.GetTenant(), true
	return s.reader.Including(ctx, s.tenant)
}

// describeAgain follows the beginning of a snapshot. It fails with snapshot.ErrBroken if the tenant's indexes have
// changed since it was last described, because the records may then not fit them. A tenant that cannot be described is
// still worth saving, and is then known by its last write alone.
func (s *source) describeAgain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, regionWait)
	defer cancel()
	response, _ := s.region.Do(ctx, latestTenant(s.tenant.Name, ""))
	was, now := s.tenant, response.GetTenant()
	if now == nil || !sameTenant(was, now) {
		return nil
	}
	unchanged := maps.EqualFunc(definitionsOf(was), definitionsOf(now), index.Same)
	was.History, was.Numbers = now.History, now.Numbers
	was.OwnQuota, was.MaxBytes = now.OwnQuota, now.MaxBytes
	was.Indexes = now.Indexes
	if !unchanged {
		return snapshot.ErrBroken
	}
	return nil
}

// weighRival tells a move between the two listings from a takeover, whose higher epoch may lack the other's writes.
func (s *source) weighRival(ctx context.Context) error {
	if s.rival == nil {
		return nil
	}
	_, err := s.region.Do(ctx, latestTenant(s.rival.Name, s.rival.Token))
	switch {
	case isUndone(err):
		s.undone = true
	case !errors.Is(err, client.ErrTenantNotFound): // That one was deleted.
		return err
	}
	return nil
}

// shardWait outlasts a few elections.
const shardWait = 15 * time.Second

// listing is what one region has of the tenants that are wanted.
type listing struct {
	mu      sync.Mutex
	tenants []*pb.Tenant
	// gaps has the shards or the named tenants that it could not be asked about.
	gaps map[string]error
}

func (l *listing) add(what string, tenants []*pb.Tenant, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err == nil:
		l.tenants = append(l.tenants, tenants...)
	case !errors.Is(err, client.ErrTenantNotFound):
		l.gaps[what] = err
	}
}

// sources also returns an error for each gap that no region fills, and warns of the others.
func (c Cluster) sources(ctx context.Context, names []string) (_ map[string]source, unlisted []error, _ error) {
	sources, gaps := map[string]source{}, map[string][]error{}
	for _, region := range c.Regions {
		in, reader := c.Client.In(region), snapshot.NewReader(c.Client, region)
		listed, err := c.describe(ctx, in, names)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", region.Name(), err)
		}
		for what, why := range listed.gaps {
			gaps[what] = append(gaps[what], fmt.Errorf("%s: %w", region.Name(), why))
		}
		for _, t := range listed.tenants {
			sources[t.Name] = later(sources[t.Name], source{tenant: t, region: in, reader: reader}, region)
		}
	}
	c.warnOfTakeover(ctx)
	for _, name := range names {
		if sources[name].tenant == nil && len(gaps["tenant "+name]) < len(c.Regions) {
			missing := pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND, "there is no tenant %q", name)
			return nil, nil, cmp.Or(errors.Join(gaps["tenant "+name]...), error(missing))
		}
	}
	for _, what := range slices.Sorted(maps.Keys(gaps)) {
		if why := errors.Join(gaps[what]...); len(gaps[what]) == len(c.Regions) {
			unlisted = append(unlisted, fmt.Errorf("%s: %w", what, why))
		} else {
			c.Warn(fmt.Sprintf("for %s, whatever had yet to cross the link is missing: %v", what, why))
		}
	}
	return sources, unlisted, nil
}

// warnOfTakeover is for the writes that a takeover undid before any listing showed them.
func (c Cluster) warnOfTakeover(ctx context.Context) {
	for _, region := range c.Regions {
		inTime, cancel := context.WithTimeout(ctx, regionWait)
		status, _ := c.Client.In(region).Status(inTime, &pb.StatusRequest{}) // A survivor answers.
		cancel()
		if status.GetTerm() > max(c.Term, 1) { // The first follows no takeover.
			c.Warn("a takeover came while the tenants were being listed, and the writes that it undid may be missing")
			return
		}
	}
}

// later chooses between what is known of a tenant, which may be nothing, and what a region has listed.
func later(known, listed source, in pb.Region) source {
	t := listed.tenant
	order := cmp.Or(cmp.Compare(t.Epoch, known.tenant.GetEpoch()), cmp.Compare(t.Seq, known.tenant.GetSeq()))
	chosen, other := known, listed
	// A change of home raises neither number, and the owner has it first.
	if order > 0 || order == 0 && t.Owner == in {
		chosen, other = listed, known
	}
	if other.tenant.GetEpoch() != chosen.tenant.Epoch {
		chosen.rival = other.tenant
	}
	return chosen
}

// describe lists those of the named tenants that a region has, or all that it has. These are quorum reads, since a
// follower may lack a write or a whole tenant that its region has acknowledged.
func (c Cluster) describe(ctx context.Context, region *client.Client, names []string) (*listing, error) {
	l := &listing{gaps: map[string]error{}}
	for _, name := range names {
		response, err := region.Do(ctx, latestTenant(name, ""))
		l.add("tenant "+name, []*pb.Tenant{response.GetTenant()}, err)
	}
	if len(names) > 0 {
		return l, nil
	}
	var err error
	l.tenants, err = listTenants(ctx, region, nil, regionWait)
	if code := client.Code(err); err == nil || code != pb.Code_CODE_UNSPECIFIED && !code.Passing() {
		return l, err
	}
	// One shard that does not answer fails the whole list.
	status, err := c.Client.Status(ctx, &pb.StatusRequest{})
	var asking errgroup.Group
	asking.SetLimit(tenantsAtOnce)
	for shard := range status.GetShardCount() {
		asking.Go(func() error {
			tenants, err := listTenants(ctx, region, &shard, shardWait)
			l.add(fmt.Sprint("the tenants of shard ", shard), tenants, err)
			return nil
		})
	}
	return l, cmp.Or(asking.Wait(), err)
}

func listTenants(
	ctx context.Context, region *client.Client, shard *uint32, pageWait time.Duration,
) (tenants []*pb.Tenant, _ error) {
	for more, cursor := true, ""; more; more = cursor != "" {
		page := &pb.ListTenantsRequest{Cursor: cursor, Limit: limits.PageItems, Latest: true, Shard: shard}
		inTime, cancel := context.WithTimeout(ctx, pageWait)
		response, err := region.Do(inTime, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: page}})
		cancel()
		if err != nil {
			return nil, err
		}
		tenants, cursor = append(tenants, response.GetListTenants().GetItems()...), response.GetListTenants().GetNext()
	}
	return tenants, nil
}
