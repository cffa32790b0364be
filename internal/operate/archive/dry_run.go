package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DryImport reads an import through, and writes nothing. It tells of each line that would be refused, and counts the
// others. It cannot foresee what depends on the records, such as a quota.
func (c Cluster) DryImport(ctx context.Context, r io.Reader, refused func(*BadLine)) (Totals, error) {
	status, err := c.Client.Status(ctx, &pb.StatusRequest{})
	if err != nil && !errors.Is(err, client.ErrForbidden) { // A tenant's own token may import, but not see the status.
		return Totals{}, err
	}
	level := release.Level(status.GetVersions().GetFeatureLevel())
	var totals Totals
	obstacles := map[string]error{} // by tenant, and nil for one that its lines can be written to
	settings := c.newOwnLines(ctx)
	for l, err := range lines(r) {
		if bad, is := errors.AsType[*BadLine](err); is {
			refused(bad)
			continue
		} else if err != nil {
			return totals, err
		}
		obstacle, known := obstacles[l.Tenant]
		if !known || l.Key == "" && obstacle != nil {
			if obstacle, err = c.obstacleTo(ctx, l); err != nil {
				return totals, err
			}
			obstacles[l.Tenant] = obstacle
		}
		if l.Key == "" && obstacle == nil {
			if obstacle, err = c.admitSettings(ctx, settings, l); err != nil {
				return totals, err
			}
		}
		switch needed, feature := l.request().NewFeature(); {
		case obstacle != nil:
			refused(&BadLine{l.number, obstacle})
		case status != nil && needed > level:
			refused(&BadLine{l.number, fmt.Errorf("%s needs the cluster's upgrade to be finished", feature)})
		case l.Key == "":
			totals.Tenants++
		default:
			totals.Records++
		}
	}
	if len(obstacles) > 0 && c.linkState(ctx).isCut() {
		c.Warn("the import would fail just now: " + ErrNotSafe.Error())
	}
	return totals, nil
}

// obstacleTo returns why a line's tenant neither exists nor would be created. An error says that it is not known.
func (c Cluster) obstacleTo(ctx context.Context, l *line) (obstacle, err error) {
	b := &batch{tenant: l.Tenant}
	if l.Key == "" {
		b.create = l
	}
	err = c.admit(ctx, b)
	uncreatable := l.Key == "" && l.creatable(limits.AfterEpoch) != nil && client.Code(err) == 0
	if uncreatable || errors.Is(err, client.ErrTenantNotFound) || errors.Is(err, client.ErrForbidden) {
		return err, nil
	}
	return nil, err
}
