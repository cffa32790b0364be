package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tokens remembers this client's latest write to each tenant under each epoch.
//
// Within an epoch a later write vouches for the earlier ones. Across epochs it does not, since a
// takeover may have stranded them, so an older epoch's token is kept until a read has asked about it.
type tokens struct {
	mu      sync.RWMutex
	written map[string][]write // by rising epoch; a slice is never changed once stored
}

type write struct {
	token      string
	epoch, seq uint64
}

func (t *tokens) of(tenant string) []write {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.written[tenant]
}

func (t *tokens) remember(tenant string, w write) {
	t.mu.Lock()
	defer t.mu.Unlock()
	writes := slices.Clone(t.written[tenant])
	i, found := slices.BinarySearchFunc(writes, w.epoch, func(w write, epoch uint64) int { return cmp.Compare(w.epoch, epoch) })
	switch {
	case !found:
		writes = slices.Insert(writes, i, w)
	case writes[i].seq < w.seq:
		writes[i] = w
	}
	if t.written == nil {
		t.written = map[string][]write{}
	}
	t.written[tenant] = writes
}

func (t *tokens) forget(tenant string, w write) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.written[tenant] = slices.DeleteFunc(slices.Clone(t.written[tenant]), func(kept write) bool { return kept == w })
}

// read makes a read at or after the caller's token if there is one, and otherwise after all of this
// client's writes to the tenant.
func (c *Client) read(ctx context.Context, tenant, after string, request func(after string) *pb.Request) (*pb.Response, error) {
	writes := c.tokens.of(tenant)
	if after != "" || len(writes) == 0 {
		return c.Do(ctx, request(after))
	}
	latest := writes[len(writes)-1]
	result, err := c.do(ctx, Call{Request: request(latest.token)})
	if cutOff(err) {
		c.tokens.forget(tenant, latest)
	}
	if !served(err) {
		return nil, err
	}
	// That region has the latest epoch, so it knows what became of the earlier ones.
	for _, earlier := range writes[:len(writes)-1] {
		_, fate := c.do(ctx, Call{Request: request(earlier.token), Prefer: result.Region, Pinned: true})
		if served(fate) || cutOff(fate) {
			c.tokens.forget(tenant, earlier)
		}
		if !served(fate) {
			return nil, fate
		}
	}
	return result.Response, err
}

func served(err error) bool { return err == nil || Code(err) == pb.Code_CODE_NOT_FOUND }

func cutOff(err error) bool {
	return Code(err) == pb.Code_CODE_STRANDED || Code(err) == pb.Code_CODE_LOST
}
