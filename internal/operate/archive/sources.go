package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// source is a tenant, and the region that has most of it.
type source struct {
	tenant *pb.Tenant
	reader *snapshot.Reader
	// forBackup is false in an export.
	forBackup bool
}

func (c Cluster) sources(ctx context.Context, names []string) (map[string]source, error) {
	sources := map[string]source{}
	for _, region := range c.Regions {
		reader := snapshot.NewReader(c.Client, region)
		tenants, err := describe(ctx, c.Client.In(region), names)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", region.Name(), err)
		}
		for _, t := range tenants {
			known := sources[t.Name].tenant
			// A change of home raises neither number, and the owner has it first.
			if order := cmp.Or(cmp.Compare(t.Epoch, known.GetEpoch()), cmp.Compare(t.Seq, known.GetSeq())); order > 0 ||
				order == 0 && t.Owner == region {
				sources[t.Name] = source{tenant: t, reader: reader}
			}
		}
	}
	for _, name := range names {
		if sources[name].tenant == nil {
			return nil, pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND, "there is no tenant %q", name)
		}
	}
	return sources, nil
}

// describe returns those of the named tenants that a region has, or all that it has. These are quorum reads, since a
// follower may lack a write or a whole tenant that its region has acknowledged.
func describe(ctx context.Context, region *client.Client, names []string) (tenants []*pb.Tenant, _ error) {
	for _, name := range names {
		switch response, err := region.Do(ctx, latestTenant(name, "")); {
		case err == nil:
			tenants = append(tenants, response.GetTenant())
		case !errors.Is(err, client.ErrTenantNotFound):
			return nil, err
		}
	}
	for more, cursor := len(names) == 0, ""; more; more = cursor != "" {
		page := &pb.ListTenantsRequest{Cursor: cursor, Limit: limits.PageItems, Latest: true}
		response, err := region.Do(ctx, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: page}})
		if err != nil {
			return nil, err
		}
		tenants, cursor = append(tenants, response.GetListTenants().GetItems()...), response.GetListTenants().GetNext()
	}
	return tenants, nil
}
