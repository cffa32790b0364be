package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ownLines has the lines of an import that give settings.
type ownLines struct {
	// byTenant has them in their order.
	byTenant map[string][]*line
	notAdmin func() bool
}

func (c Cluster) newOwnLines(ctx context.Context) *ownLines {
	notAdmin := sync.OnceValue(func() bool { return c.writesAsNoAdmin(ctx) })
	return &ownLines{byTenant: map[string][]*line{}, notAdmin: notAdmin}
}

// merged returns all the settings of some lines of one tenant. Of two quotas the later stands.
func merged(lines []*line) *line {
	all := &line{Indexes: definitions{}}
	for _, l := range lines {
		all.Tenant, all.number = l.Tenant, l.number
		maps.Copy(all.Indexes, l.Indexes)
		if l.setsQuota {
			all.MaxBytes, all.setsQuota = l.MaxBytes, true
		}
	}
	return all
}

// admitSettings notes a tenant's own line, unless the cluster would refuse its settings. An error says that this is not
// known.
func (c Cluster) admitSettings(ctx context.Context, seen *ownLines, l *line) (obstacle, _ error) {
	mayNeedAdmin := (l.setsQuota || l.Numbers != nil) && seen.notAdmin()
	if len(l.Indexes) > 0 || mayNeedAdmin {
		t, err := c.glance(ctx, l.Tenant)
		if err != nil && !errors.Is(err, client.ErrTenantNotFound) {
			return nil, err
		}
		obstacle = l.Indexes.clashWith(t, merged(seen.byTenant[l.Tenant]).Indexes)
		if obstacle != nil && t != nil { // The replica may be a moment behind.
			if t, err = c.again(ctx, t); err != nil {
				return nil, err
			}
			obstacle = l.Indexes.clashWith(t, merged(seen.byTenant[l.Tenant]).Indexes)
		}
		if obstacle == nil && mayNeedAdmin && c.needsAdmin(ctx, l, t) {
			obstacle = errNeedsAdmin
		}
	}
	if obstacle == nil && (l.setsQuota || len(l.Indexes) > 0) {
		seen.byTenant[l.Tenant] = append(seen.byTenant[l.Tenant], l)
	}
	return obstacle, nil
}

// needsAdmin takes the line's tenant, or nil.
func (c Cluster) needsAdmin(ctx context.Context, l *line, t *pb.Tenant) bool {
	if l.setsQuota && !hasQuota(t, l.MaxBytes) || l.Numbers != nil && t == nil {
		return true
	}
	if l.Numbers == nil {
		return false
	}
	same, err := c.isSaved(ctx, l, t)
	return !same && err == nil
}

// clashWith says why a tenant, which may be nil, cannot get these indexes after some others.
func (d definitions) clashWith(t *pb.Tenant, earlier definitions) error {
	all := maps.Clone(earlier)
	for _, x := range t.GetIndexes() {
		all[x.Name] = x.Definition()
	}
	for _, name := range d.names() {
		switch {
		case all[name] != nil && !index.Same(all[name], d[name]):
			return fmt.Errorf("the tenant or an earlier line has another index named %q", name)
		case t.Index(name).GetState() == pb.IndexFailed:
			return fmt.Errorf("the tenant's index %q has failed; delete it first", name)
		}
		all[name] = d[name]
	}
	if len(all) > limits.Indexes {
		return fmt.Errorf("a tenant may have %d indexes", limits.Indexes)
	}
	return nil
}

// settleAll gives each tenant the settings of all its lines that come before any failure.
func (im *importer) settleAll(ctx context.Context, seen *ownLines) {
	var due []*line
	for tenant, lines := range seen.byTenant {
		for len(lines) > 0 && im.stop.precedes(batchOf(lines[len(lines)-1])) {
			lines = lines[:len(lines)-1]
		}
		if len(lines) > 0 && im.made.tenant(tenant) != nil { // An interrupted import may not have reached it.
			due = append(due, merged(lines))
		}
	}
	for _, own := range due {
		im.working.Go(func() error {
			im.stop.note(batchOf(own), im.settle(ctx, im.made.tenant(own.Tenant), own))
			return nil
		})
	}
	_ = im.working.Wait() // Failures are noted in im.stop.
}

func batchOf(l *line) *batch { return &batch{tenant: l.Tenant, first: l.number, last: l.number} }
