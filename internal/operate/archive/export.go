package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// source is a tenant, and the region that has most of it.
type source struct {
	tenant *pb.Tenant
	reader *snapshot.Reader
}

// Export writes the named tenants, or all, in the order of their names. Each is as it was after one
// of its writes, no older than any that the regions had when the export began.
func (c Cluster) Export(ctx context.Context, w io.Writer, names []string) (totals Totals, _ error) {
	sources, err := c.sources(ctx, names)
	if err != nil {
		return totals, err
	}
	type exported struct {
		lines           []byte
		records, weight int
	}
	// Tenants are read ahead, and written in turn.
	working, ctx := errgroup.WithContext(ctx)
	turns, held := make(chan chan exported, tenantsAtOnce), newWindow(heldBytes)
	working.Go(func() error {
		defer close(turns)
		for _, name := range slices.Sorted(maps.Keys(sources)) {
			from, turn := sources[name], make(chan exported, 1)
			weight := weightOfTenant(from.tenant)
			if held.enter(ctx, weight) != nil || !send(ctx, turns, turn) {
				return ctx.Err()
			}
			working.Go(func() error {
				defer close(turn)
				s, err := from.reader.Including(ctx, from.tenant)
				if err == nil {
					turn <- exported{appendTenant(nil, from.tenant.Home, s), len(s.Records), weight}
				}
				return err
			})
		}
		return nil
	})
	working.Go(func() error {
		for turn := range turns {
			tenant, read := <-turn
			if !read {
				return nil // its reader returns the error
			}
			if _, err := w.Write(tenant.lines); err != nil {
				return err
			}
			held.leave(tenant.weight)
			totals.Tenants, totals.Records = totals.Tenants+1, totals.Records+tenant.records
			c.Progress(totals)
		}
		return nil
	})
	err = working.Wait()
	return totals, err
}

func (c Cluster) sources(ctx context.Context, names []string) (map[string]source, error) {
	sources := map[string]source{}
	for _, region := range c.Regions {
		pinned := c.Client.In(region)
		reader, err := snapshot.NewReader(ctx, pinned)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", region.Name(), err)
		}
		tenants, err := describe(ctx, pinned, names)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", region.Name(), err)
		}
		for _, t := range tenants {
			known := sources[t.Name].tenant
			// A change of home raises neither number, and the owner has it first.
			if order := cmp.Or(cmp.Compare(t.Epoch, known.GetEpoch()), cmp.Compare(t.Seq, known.GetSeq())); order > 0 || order == 0 && t.Owner == region {
				sources[t.Name] = source{t, reader}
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
