// Package reconcile works through the ledger of stranded writes in bulk.
//
// Choosing writes and resolving them are separate steps, so that what is resolved is exactly what an
// operator was shown, even if more writes reach the ledger meanwhile.
package reconcile

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Open is the state of a write that awaits a decision.
const Open = pb.StrandedState_STRANDED_STATE_OPEN

// ownerWait is how long a region is given to say that it owns a tenant.
const ownerWait = 3 * time.Second

// Filter chooses writes. A zero field chooses any.
type Filter struct {
	Tenants []string
	// KeyPrefix chooses a whole write if any of its keys has it, and no tenant's creation.
	KeyPrefix string
	Term      uint64
	State     pb.StrandedState
}

// Narrows reports whether the filter leaves out any open write.
func (f Filter) Narrows() bool { return len(f.Tenants) > 0 || f.KeyPrefix != "" || f.Term != 0 }

// EachTenant returns the filter's tenants in order or, if it has none, the empty name, which the ledger takes for any.
func (f Filter) EachTenant() []string {
	if len(f.Tenants) == 0 {
		return []string{""}
	}
	return slices.Compact(slices.Sorted(slices.Values(f.Tenants)))
}

func (f Filter) admits(w *pb.StrandedWrite) bool {
	prefixed := func(op *pb.StrandedOp) bool { return strings.HasPrefix(op.Key, f.KeyPrefix) }
	return (f.Term == 0 || w.Term == f.Term) && (f.KeyPrefix == "" || slices.ContainsFunc(w.Ops, prefixed))
}

// Writes yields what the filter chooses, each tenant's writes in the order they were made.
func Writes(ctx context.Context, c *client.Client, f Filter) iter.Seq2[*pb.StrandedWrite, error] {
	return func(yield func(*pb.StrandedWrite, error) bool) {
		for _, tenant := range f.EachTenant() {
			for w, err := range c.Ledger(ctx, tenant, f.State) {
				if err != nil {
					yield(nil, err)
					return
				}
				if f.admits(w) && !yield(w, nil) {
					return
				}
			}
		}
	}
}

// Find returns the write with this id.
func Find(ctx context.Context, c *client.Client, id string) (*pb.StrandedWrite, error) {
	tenant, ok := shard.TenantOfStranded(id)
	if !ok {
		return nil, unknown(id)
	}
	list := &pb.ListStrandedRequest{
		Tenant: pb.NilIfEmpty(tenant), Kind: pb.KindAny, Cursor: id, Limit: 1,
	} // an id serves as its tenant's cursor
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
	if err != nil {
		return nil, err
	}
	if items := response.GetListStranded().GetItems(); len(items) > 0 && items[0].Id == id {
		return items[0], nil
	}
	return nil, unknown(id)
}

// Inspect is Find at the tenant's owner, which alone knows what the write's records hold now. If that is not among the
// regions, or cannot be asked, any region answers, and current is false.
func Inspect(
	ctx context.Context, c *client.Client, regions []pb.Region, id string,
) (w *pb.StrandedWrite, current bool, err error) {
	tenant, ok := shard.TenantOfStranded(id)
	if !ok {
		return nil, false, unknown(id)
	}
	absent := 0
	for _, region := range regions {
		soon, cancel := context.WithTimeout(ctx, ownerWait)
		response, err := c.In(region).Do(soon, &pb.Request{
			Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: tenant, Latest: true}},
		})
		cancel()
		if errors.Is(err, client.ErrTenantNotFound) {
			absent++
		} else if response.GetTenant().GetOwner() == region && !response.Unconfirmed {
			if w, err := Find(ctx, c.In(region), id); err == nil {
				return w, true, nil
			}
		}
	}
	w, err = Find(ctx, c, id)
	return w, absent == 2, err
}

func unknown(id string) error {
	return fmt.Errorf("no stranded write has the id %q; `homeport stranded list` shows them", id)
}

// Choice is the ids of some writes, by tenant, in the order that they are to be resolved.
type Choice map[string][]string

// Named chooses writes by their ids. Each tenant's come in the order they were written, whatever the order of the ids,
// or a forced replay would end on an older write.
func Named(ids []string) (Choice, error) {
	choice := Choice{}
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), shard.CompareStranded)) {
		tenant, ok := shard.TenantOfStranded(id)
		if !ok {
			return nil, unknown(id)
		}
		choice[tenant] = append(choice[tenant], id)
	}
	return choice, nil
}

// Matching chooses the open writes that a filter admits.
func Matching(ctx context.Context, c *client.Client, f Filter, progress func(found int)) (Choice, error) {
	choice, found := Choice{}, 0
	f.State = Open
	for w, err := range Writes(ctx, c, f) {
		if err != nil {
			return nil, err
		}
		choice[w.Tenant] = append(choice[w.Tenant], w.Id)
		found++
		progress(found)
	}
	return choice, nil
}

// Len counts the writes.
func (c Choice) Len() (n int) {
	for _, ids := range c {
		n += len(ids)
	}
	return n
}
