package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// commitBytes keeps bulk commits small enough not to hold up the other tenants of their shard.
const commitBytes = 256 << 10

// batch is a run of one tenant's lines: its own, if that is among them, and one commit's records.
type batch struct {
	tenant string
	create *line
	ops    []*pb.Op
	size   int
	// It has so many lines, and these are the numbers of the first and the last.
	lines, first, last int
}

func (b *batch) failed(err error) error {
	if b.first == b.last {
		return fmt.Errorf("line %d: tenant %s: %w", b.first, b.tenant, err)
	}
	return fmt.Errorf("lines %d to %d: tenant %s: %w", b.first, b.last, b.tenant, err)
}

func (b *batch) full() bool { return len(b.ops) == limits.CommitOps || b.size >= commitBytes }

func (b *batch) add(op *pb.Op) { b.ops, b.size = append(b.ops, op), b.size+len(op.Value) }

func (b *batch) weight() int { return b.size + recordBytes*b.lines }

func (b *batch) hasRoomFor(next *batch) bool {
	return next.create == nil && len(b.ops)+len(next.ops) <= limits.CommitOps && b.size+next.size <= commitBytes
}

func (b *batch) join(next *batch) {
	b.ops = append(b.ops, next.ops...)
	b.size += next.size
	b.lines += next.lines
	b.last = next.last
}

// Import creates the tenants and puts the records that the lines give, and deletes nothing. The lines of one record
// take effect in their order. It streams, so after an error the lines before the one that it names have been imported.
func (c Cluster) Import(ctx context.Context, r io.Reader) (Totals, error) {
	im := &importer{writer: c.newWriter(), queues: map[string][]*batch{}}
	im.working.SetLimit(tenantsAtOnce)
	admitted, settings := map[string]bool{}, c.newOwnLines(ctx)
	err := split(r, func(b *batch) bool {
		if !admitted[b.tenant] {
			im.stop.note(b, c.admit(ctx, b))
			admitted[b.tenant] = true
		}
		if b.create != nil && !im.stop.precedes(b) {
			im.stop.note(batchOf(b.create), errors.Join(c.admitSettings(ctx, settings, b.create)))
		}
		if im.stop.precedes(b) || im.held.enter(ctx, b.weight()) != nil {
			return false
		}
		im.enqueue(ctx, b)
		return true
	})
	_ = im.working.Wait() // Failures are noted in im.stop.
	im.settleAll(ctx, settings)
	err = cmp.Or(im.stop.err, err)
	if err == nil {
		err = errors.Join(c.confirm(ctx, &im.made)...)
	}
	return im.done.totals, err
}

// importer has a goroutine for each tenant that has batches waiting.
type importer struct {
	*writer
	stop    firstFailure
	working errgroup.Group

	mu     sync.Mutex
	queues map[string][]*batch // has a tenant for as long as its goroutine runs
}

func (im *importer) enqueue(ctx context.Context, b *batch) {
	tenant := b.tenant
	im.mu.Lock()
	queue, running := im.queues[tenant]
	im.queues[tenant] = append(queue, b)
	im.mu.Unlock()
	if running {
		return
	}
	im.working.Go(func() error {
		im.drain(ctx, tenant)
		return nil
	})
}

// drain imports a tenant's batches until none waits. Those that share no key go side by side, unless the tenant has a
// quota: a line must then not be imported after one that was refused.
func (im *importer) drain(ctx context.Context, tenant string) {
	var under []*sending // the oldest first
	hasQuota := sync.OnceValue(func() bool {
		t, err := im.atOwner(ctx, tenant, "")
		return err != nil || t.MaxBytes != nil
	})
	for {
		// A queue that is found empty is given up, and its successor would know nothing of what is under way.
		for len(under) > 0 && (!allowAnother(under) || !im.waits(tenant) || hasQuota() || im.made.tenant(tenant) == nil) {
			<-under[0].done
			under = under[1:]
		}
		b := im.dequeue(tenant)
		if b == nil {
			return
		}
		next := newSending(b)
		for _, earlier := range under {
			if next.follows(earlier) {
				<-earlier.done
			}
		}
		under = append(under, next)
		go func() {
			defer close(next.done)
			defer im.held.leave(b.weight())
			if !im.stop.precedes(b) {
				im.stop.note(b, im.importBatch(ctx, b))
			}
		}()
	}
}

// sending is a batch that is under way.
type sending struct {
	*batch
	keys map[string]bool
	done chan struct{}
}

func newSending(b *batch) *sending {
	s := &sending{batch: b, keys: make(map[string]bool, len(b.ops)), done: make(chan struct{})}
	for _, op := range b.ops {
		s.keys[op.Key] = true
	}
	return s
}

// allowAnother is false after a small batch, since those that wait for it can be joined meanwhile.
func allowAnother(under []*sending) bool {
	last := under[len(under)-1]
	return len(under) < commitsAtOnce && last.create == nil && last.full()
}

// follows reports whether the batch may begin only once an earlier one has ended.
func (s *sending) follows(earlier *sending) bool {
	return slices.ContainsFunc(s.ops, func(op *pb.Op) bool { return earlier.keys[op.Key] })
}

func (im *importer) waits(tenant string) bool {
	im.mu.Lock()
	defer im.mu.Unlock()
	return len(im.queues[tenant]) > 0
}

// dequeue joins as many of a tenant's batches as one commit has room for.
// Where tenants' lines are mixed, each batch has only one line.
func (im *importer) dequeue(tenant string) *batch {
	im.mu.Lock()
	defer im.mu.Unlock()
	queue := im.queues[tenant]
	if len(queue) == 0 {
		delete(im.queues, tenant)
		return nil
	}
	b, taken := queue[0], 1
	for ; taken < len(queue) && b.hasRoomFor(queue[taken]) && !im.stop.precedes(queue[taken]); taken++ {
		b.join(queue[taken])
	}
	clear(queue[:taken])
	im.queues[tenant] = queue[taken:]
	return b
}

// firstFailure keeps the failure that comes first in the input. Batches before it go on, and no later one begins.
type firstFailure struct {
	mu   sync.Mutex
	line int
	err  error
}

func (f *firstFailure) note(b *batch, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil && (f.err == nil || b.first < f.line) {
		f.line, f.err = b.first, b.failed(err)
	}
}

func (f *firstFailure) precedes(b *batch) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err != nil && f.line <= b.first
}

// admit refuses a tenant's first batch if that tenant neither exists nor can be created. Batches run side by side, so
// this must be known before any later line is sent.
func (c Cluster) admit(ctx context.Context, b *batch) error {
	if b.create != nil && b.create.creatable(limits.AfterEpoch) == nil {
		return nil
	}
	_, err := c.glance(ctx, b.tenant)
	if errors.Is(err, client.ErrTenantNotFound) {
		_, err = c.atOwner(ctx, b.tenant, "") // the other region may have just created it
	}
	if errors.Is(err, client.ErrTenantNotFound) && b.create != nil {
		return b.create.creatable(limits.AfterEpoch)
	}
	return err
}

var errStopped = errors.New("stopped before the end of the input")

func split(r io.Reader, take func(*batch) bool) error {
	var b *batch
	flush := func() error {
		if b != nil && !take(b) {
			return errStopped
		}
		return nil
	}
	for l, err := range lines(r) {
		if err != nil {
			return cmp.Or(flush(), err)
		}
		if b == nil || b.tenant != l.Tenant || l.Key == "" || b.full() {
			if err := flush(); err != nil {
				return err
			}
			b = &batch{tenant: l.Tenant, first: l.number}
		}
		b.lines++
		b.last = l.number
		if l.Key == "" {
			b.create = l
		} else {
			b.add(&pb.Op{Key: l.Key, Value: l.Value})
		}
	}
	return flush()
}

func (im *importer) importBatch(ctx context.Context, b *batch) error {
	t, err := im.tenantOf(ctx, b)
	if err != nil {
		return err
	}
	if b.create != nil {
		if err := im.prepare(ctx, t, b.create); err != nil {
			return err
		}
		im.done.add(Totals{Tenants: 1})
	}
	if len(b.ops) == 0 {
		return nil
	}
	_, err = im.put(ctx, t, b.ops)
	return err
}

// prepare does what a tenant's own line asks for before the records that follow it.
func (im *importer) prepare(ctx context.Context, t *pb.Tenant, own *line) error {
	if own.Numbers != nil {
		if _, err := im.passNumbers(ctx, t, own, time.Now(), &pb.Next{}); err != nil {
			return err
		}
	}
	switch {
	case own.MaxBytes != nil:
		return im.widenQuota(ctx, t, *own.MaxBytes)
	case own.setsQuota:
		return im.setQuotaIf(ctx, t, nil, (*pb.Tenant).GetOwnQuota)
	}
	return nil
}

// tenantOf returns the tenant that the first batch of a name found or created. All its lines go to that one.
func (im *importer) tenantOf(ctx context.Context, b *batch) (t *pb.Tenant, err error) {
	if t := im.made.tenant(b.tenant); t != nil {
		return t, nil
	}
	if b.create != nil {
		t, _, err = im.ensure(ctx, b.create, &pb.CreateTenantRequest{})
	} else {
		t, err = im.atOwner(ctx, b.tenant, "")
	}
	if err == nil {
		im.made.keepTenant(t)
	}
	return t, err
}

// ensure returns a line's tenant as its owner has it. If there is none, it completes the request, and creates it above
// the epoch that the line gives. One that exists keeps its home and epoch.
func (c Cluster) ensure(
	ctx context.Context, l *line, create *pb.CreateTenantRequest,
) (t *pb.Tenant, created bool, err error) {
	t, err = c.glance(ctx, l.Tenant)
	if errors.Is(err, client.ErrTenantNotFound) {
		var made *pb.CreateTenantResponse
		made, err = c.create(ctx, l, create)
		t, created = made.GetTenant(), made.GetCreated()
	}
	if err == nil {
		t, err = c.again(ctx, t)
	}
	return t, created, err
}

func (c Cluster) create(
	ctx context.Context, l *line, create *pb.CreateTenantRequest,
) (*pb.CreateTenantResponse, error) {
	highestEpoch := uint64(limits.AfterEpoch)
	if create.Restores {
		highestEpoch = limits.RestoredEpoch
	}
	if err := l.creatable(highestEpoch); err != nil {
		return nil, err
	}
	create.Tenant = l.Tenant
	create.Home = l.home
	create.AfterEpoch = min(max(create.AfterEpoch, l.Epoch), highestEpoch)
	response, err := c.Client.Do(ctx, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
	return response.GetCreateTenant(), err
}
