package archive

import (
	"bytes"
	"cmp"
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
	w, compared := c.newWriter(), newWindow(heldBytes)
	var mu sync.Mutex
	var failures []error
	var onlyToken string
	var working errgroup.Group
	working.SetLimit(tenantsAtOnce)
	err = b.tenants(func(own *line, records map[string][]byte) bool {
		if name, wanted := as[own.Tenant]; wanted {
			target := *own
			target.Tenant = name
			weight := weightOf(records)
			if w.held.enter(ctx, weight) != nil {
				return false
			}
			working.Go(func() error {
				defer w.held.leave(weight)
				token, err := w.restoreTenant(ctx, reader, &target, records, compared)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					w.made.drop(name)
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
	undone := c.confirm(ctx, &w.made)
	w.done.totals.Tenants -= len(undone)
	w.done.totals.Token = onlyToken
	return w.done.totals, errors.Join(append(append(failures, undone...), err)...)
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

// restoreTenant returns a token of the tenant as it has left it. The records that it has now are held within compared.
func (w *writer) restoreTenant(
	ctx context.Context, reader *snapshot.Reader, own *line, wanted map[string][]byte, compared window,
) (string, error) {
	if err := w.ensure(ctx, own); err != nil {
		return "", err
	}
	t, err := w.atOwner(ctx, own.Tenant, "") // so that the latest writes are undone too
	if err != nil {
		return "", err
	}
	if slices.Contains(w.Regions, t.Owner) {
		reader = reader.In(t.Owner)
	}
	if err := compared.enter(ctx, weightOfTenant(t)); err != nil {
		return "", err
	}
	defer compared.leave(weightOfTenant(t))
	present, err := reader.Including(ctx, t)
	if err != nil {
		return "", err
	}
	// What is left alone is right only for as long as the writes that made it so are in force.
	last := &pb.CommitResponse{Token: present.Token, Seq: present.Seq}
	w.made.keep(t.Name, last)
	for _, step := range differences(present.Records, wanted) {
		last, err = w.commitAll(ctx, t.Name, step)
		if err != nil {
			return "", err
		}
	}
	w.done.add(Totals{Tenants: 1})
	return last.Token, nil
}

// commitsAtOnce of one tenant keep its shard busy while each waits for its disks.
const commitsAtOnce = 4

// commitAll makes some commits in any order, and returns the answer to the one that came last.
func (w *writer) commitAll(ctx context.Context, tenant string, commits []*batch) (*pb.CommitResponse, error) {
	answers := make([]*pb.CommitResponse, len(commits))
	working, sound := errgroup.WithContext(ctx)
	working.SetLimit(commitsAtOnce)
	for i, b := range commits {
		working.Go(func() (err error) {
			if sound.Err() != nil {
				return sound.Err()
			}
			answers[i], err = w.commit(ctx, tenant, b.ops) // One that has begun is awaited, even if another fails.
			return err
		})
	}
	if err := working.Wait(); err != nil {
		return nil, err
	}
	return slices.MaxFunc(answers, func(a, b *pb.CommitResponse) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq))
	}), nil
}

// differences returns the commits that turn one set of records into another, in steps. Those of one step may be made in
// any order. The changes that free room come first, so a tenant that fits its quota before and after
// also fits it in between.
func differences(present, wanted map[string][]byte) (steps [][]*batch) {
	var shrinking, growing []string
	for key, document := range present {
		if len(wanted[key]) < len(document) {
			shrinking = append(shrinking, key)
		}
	}
	for key, document := range wanted {
		if was := present[key]; len(document) >= len(was) && !bytes.Equal(document, was) {
			growing = append(growing, key)
		}
	}
	slices.Sort(shrinking)
	slices.Sort(growing)

	var commits []*batch
	freeing := 0 // so many of the first commits have a change that frees room
	for i, key := range append(shrinking, growing...) {
		if len(commits) == 0 || commits[len(commits)-1].full() {
			commits = append(commits, new(batch))
		}
		last := commits[len(commits)-1]
		last.add(&pb.Op{Key: key, Value: wanted[key]})
		last.size += len(present[key]) // its undo holds what it replaces
		if i < len(shrinking) {
			freeing = len(commits)
		}
	}
	steps = slices.Collect(slices.Chunk(commits[:freeing], 1))
	if freeing < len(commits) {
		steps = append(steps, commits[freeing:])
	}
	return steps
}
