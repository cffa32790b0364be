package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/internal/operate/snapshot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostFailures is how many tenants may fail before a restore stops. So many have a common cause, such
// as a cluster that is down, and each may take half a minute to fail.
const mostFailures = 100

// Restore makes tenants' records what they are in the backup. The map says which tenants, and under
// what name each. One tenant's failure does not stop the others; the error names each that failed.
// Only what differs is written, so a restore that stopped is finished by repeating it.
func (c Cluster) Restore(ctx context.Context, b *Backup, as map[string]string) (Totals, error) {
	reader, err := snapshot.NewReader(ctx, c.Client)
	if err != nil {
		return Totals{}, err
	}
	done := counter{progress: c.Progress}
	var mu sync.Mutex
	var failures []error
	var working errgroup.Group
	working.SetLimit(tenantsAtOnce)
	err = b.tenants(func(own *line, records map[string][]byte) bool {
		if name, wanted := as[own.Tenant]; wanted {
			target := *own
			target.Tenant = name
			working.Go(func() error {
				if err := c.restoreTenant(ctx, reader, &target, records, &done); err != nil {
					mu.Lock()
					defer mu.Unlock()
					failures = append(failures, fmt.Errorf("tenant %s: %w", name, err))
				}
				return nil
			})
		}
		mu.Lock()
		defer mu.Unlock()
		return ctx.Err() == nil && len(failures) < mostFailures
	})
	err = errors.Join(working.Wait(), err)
	return done.totals, errors.Join(append(failures, err)...)
}

func (c Cluster) restoreTenant(ctx context.Context, reader *snapshot.Reader, own *line, wanted map[string][]byte, done *counter) error {
	t, err := c.ensure(ctx, own)
	if err == nil && slices.Contains(c.Regions, t.Owner) {
		t, err = c.Client.In(t.Owner).Tenant(ctx, t.Name) // so that the latest writes are undone too
	}
	if err != nil {
		return err
	}
	present, err := reader.Including(ctx, t)
	if err != nil {
		return err
	}
	for _, b := range differences(present.Records, wanted) {
		if _, err := c.Client.Commit(ctx, t.Name, b.ops); err != nil {
			return err
		}
		puts := len(slices.DeleteFunc(slices.Clone(b.ops), func(op *pb.Op) bool { return op.Value == nil }))
		done.add(Totals{Records: puts, Deleted: len(b.ops) - puts})
	}
	done.add(Totals{Tenants: 1})
	return nil
}

// differences returns the commits that turn one set of records into another.
func differences(present, wanted map[string][]byte) (commits []*batch) {
	all := maps.Clone(present)
	maps.Copy(all, wanted)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if bytes.Equal(present[key], wanted[key]) {
			continue
		}
		if len(commits) == 0 || commits[len(commits)-1].full() {
			commits = append(commits, new(batch))
		}
		last := commits[len(commits)-1]
		last.add(&pb.Op{Key: key, Value: wanted[key]})
		last.size += len(present[key]) // its undo holds what it replaces
	}
	return commits
}
