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

	"tidewell.dev/homeport/client"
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
	var made receipts
	var mu sync.Mutex
	var failures []error
	var onlyToken string
	var working errgroup.Group
	working.SetLimit(tenantsAtOnce)
	err = b.tenants(func(own *line, records map[string][]byte) bool {
		if name, wanted := as[own.Tenant]; wanted {
			target := *own
			target.Tenant = name
			working.Go(func() error {
				token, err := c.restoreTenant(ctx, reader, &target, records, &done, &made)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					made.drop(name)
					failures = append(failures, fmt.Errorf("tenant %s: %w", name, err))
				} else if len(as) == 1 {
					onlyToken = token
				}
				return nil
			})
		}
		mu.Lock()
		defer mu.Unlock()
		return ctx.Err() == nil && len(failures) < mostFailures
	})
	err = errors.Join(working.Wait(), err)
	undone := c.confirm(ctx, &made)
	done.totals.Tenants -= len(undone)
	done.totals.Token = onlyToken
	return done.totals, errors.Join(append(append(failures, undone...), err)...)
}

// Foresee names the tenants that Restore would have to create, and could not. It changes nothing.
func (c Cluster) Foresee(ctx context.Context, b *Backup, as map[string]string) error {
	var failures []error
	for _, tenant := range slices.Sorted(maps.Keys(b.uncreatable)) {
		if name, wanted := as[tenant]; wanted {
			_, err := c.glance(ctx, name)
			if errors.Is(err, client.ErrTenantNotFound) {
				err = b.uncreatable[tenant]
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("tenant %s: %w", name, err))
			}
		}
	}
	return errors.Join(failures...)
}

// restoreTenant returns a token of the tenant as it has left it.
func (c Cluster) restoreTenant(ctx context.Context, reader *snapshot.Reader, own *line, wanted map[string][]byte, done *counter, made *receipts) (string, error) {
	if err := c.ensure(ctx, own); err != nil {
		return "", err
	}
	t, err := c.atOwner(ctx, own.Tenant, "") // so that the latest writes are undone too
	if err != nil {
		return "", err
	}
	if slices.Contains(c.Regions, t.Owner) {
		reader = reader.In(t.Owner)
	}
	present, err := reader.Including(ctx, t)
	if err != nil {
		return "", err
	}
	// What is left alone is right only for as long as the writes that made it so are in force.
	made.keep(t.Name, &pb.CommitResponse{Token: present.Token, Seq: present.Seq})
	token := present.Token
	for _, b := range differences(present.Records, wanted) {
		saved, err := c.Client.Commit(ctx, t.Name, b.ops)
		if err != nil {
			return "", err
		}
		made.keep(t.Name, saved)
		token = saved.Token
		puts := len(slices.DeleteFunc(slices.Clone(b.ops), func(op *pb.Op) bool { return op.Value == nil }))
		done.add(Totals{Records: puts, Deleted: len(b.ops) - puts})
	}
	done.add(Totals{Tenants: 1})
	return token, nil
}

// differences returns the commits that turn one set of records into another. The changes that free room come first, so
// a tenant that fits its quota before and after also fits it in between.
func differences(present, wanted map[string][]byte) (commits []*batch) {
	all := maps.Clone(present)
	maps.Copy(all, wanted)
	var shrinking, growing []string
	for _, key := range slices.Sorted(maps.Keys(all)) {
		switch {
		case bytes.Equal(present[key], wanted[key]):
		case len(wanted[key]) < len(present[key]):
			shrinking = append(shrinking, key)
		default:
			growing = append(growing, key)
		}
	}
	for _, key := range append(shrinking, growing...) {
		if len(commits) == 0 || commits[len(commits)-1].full() {
			commits = append(commits, new(batch))
		}
		last := commits[len(commits)-1]
		last.add(&pb.Op{Key: key, Value: wanted[key]})
		last.size += len(present[key]) // its undo holds what it replaces
	}
	return commits
}
