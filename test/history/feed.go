package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// consumer is the calls to the change feed that have one request id. Each went on from the last page that was
// answered, and the last was made when the cluster was at rest, and caught up.
type consumer struct {
	*checker
	q       *pb.ChangesRequest
	replica Replica
	// resets has the call that brought a tenant's last reset, until its records have been judged.
	resets map[string]*Call
	// undone has a write that did not survive, for each tenant that has had no reset since.
	undone map[string]*write
	// doubted has the tenants that have had no item since a page said that something was undone.
	doubted Replica
	events
}

func (c *checker) checkFeed() {
	consumers := map[uint64]*consumer{}
	for _, call := range c.calls {
		if call.Response.GetChanges() == nil {
			continue
		}
		id := call.Request.Id
		if consumers[id] == nil {
			consumers[id] = &consumer{
				checker: c, q: call.Request.GetChanges(),
				replica: Replica{}, resets: map[string]*Call{}, undone: map[string]*write{},
				events: events{partial: map[string]bool{}, announced: map[string]uint64{}},
			}
			if call.Request.GetChanges().FromNow {
				consumers[id].began = call
			}
		}
		consumers[id].take(call)
	}
	for _, id := range slices.Sorted(maps.Keys(consumers)) {
		consumers[id].checkEnd()
	}
}

func (c *consumer) follows(tenant string) bool {
	return cmp.Or(c.q.GetTenant(), tenant) == tenant && pb.PartitionOf(tenant, c.q.Partitions) == c.q.Partition
}

var everyConsumersKinds = []string{pb.ChangeReset, pb.ChangeRecords, pb.ChangeWrite, pb.ChangeDeleted}

func (c *consumer) take(call *Call) {
	page := call.Response.GetChanges()
	if len(page.Items) > limits.Page(call.Request.GetChanges().Limit) || page.Next == "" {
		c.violate(ruleFeed, "a page is over its limit, or has no cursor", call)
	}
	for _, item := range page.Items {
		if c.q.ForArchive && !slices.Contains(everyConsumersKinds, item.Kind) {
			continue
		}
		delete(c.doubted, item.Tenant)
		c.checkEvent(call, item)
		if !c.follows(item.Tenant) {
			c.violate(ruleFeed, "a consumer was given a tenant that it does not follow", call, item)
		}
		switch item.Kind {
		case pb.ChangeWrite:
			c.checkRecords(item.Tenant)
			c.checkWrite(call, item)
		case pb.ChangeReset:
			c.resets[item.Tenant] = call
			delete(c.undone, item.Tenant)
		case pb.ChangeDeleted:
			delete(c.resets, item.Tenant)
			delete(c.undone, item.Tenant)
		}
		if err := c.replica.Apply(item); err != nil {
			c.violate(ruleFeed, err.Error(), call)
		}
	}
	if page.Undone {
		c.doubted = maps.Clone(c.replica)
	}
	c.checkPage(call)
}

func (c *consumer) checkWrite(call *Call, item *pb.Change) {
	w := c.tokens[item.Token]
	if t := c.tenants[item.Tenant]; w == nil && t != nil && !c.mayBeUndone(call) {
		w = t.trunk.write(item.Seq)
	}
	switch {
	case w == nil:
	case w.slot != (slot{item.Tenant, item.Epoch, item.Seq}),
		w.expired != item.Expired,
		contentOf(w.ops) != contentOf(item.Ops) && !w.item.GetIncomplete():
		c.violate(ruleFeed, "a write in the feed is not the one that was made", call, item, w)
	case w.fate == survived:
	case c.mayBeUndone(call):
		c.undone[item.Tenant] = w
	default:
		c.violate(ruleFeedFinal, "a write in the feed did not survive", call, w)
	}
}

// checkRecords judges those of a tenant's last reset, which are complete once a write follows.
func (c *consumer) checkRecords(name string) {
	call, has, t := c.resets[name], c.replica[name], c.tenants[name]
	delete(c.resets, name)
	if call == nil || t == nil || c.mayBeUndone(call) {
		return
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(has.Records)), maps.Keys(t.trunk.versions))
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if v, sure := t.trunk.at(key, has.Seq); sure && string(v.value) != has.Records[key] {
			summary := fmt.Sprintf("the records of %s after write %d have %s as %q", name, has.Seq, key, has.Records[key])
			c.violate(ruleFeedFinal, summary, call, v)
			return
		}
	}
}

// mayBeLostWhole reports whether a tenant is gone, and its shard admits a loss. No item could then name it.
func (c *checker) mayBeLostWhole(name string) bool {
	known := c.tenants[name] != nil || c.reused[name]
	exists := slices.ContainsFunc(c.final[0].tenants, func(t *pb.Tenant) bool { return t.Name == name })
	t := &tenant{checker: c, name: name}
	return known && !exists && (t.lossListed(pb.East) || t.lossListed(pb.West))
}

func (c *consumer) checkEnd() {
	for _, name := range slices.Sorted(maps.Keys(c.replica)) {
		if c.doubted[name] != nil && c.mayBeLostWhole(name) {
			delete(c.replica, name)
		} else if w := c.undone[name]; w != nil {
			c.violate(ruleFeedFinal, "a write in the feed was undone, and no reset followed", c.q, w)
		}
	}
	want := Replica{}
	for _, t := range c.final[0].tenants {
		want[t.Name] = &ReplicaTenant{Seq: t.Seq, Records: map[string]string{}}
	}
	for _, r := range c.final[0].records {
		name, key, _ := strings.Cut(r.Key, "/")
		want[name].Records[key] = string(r.Value)
	}
	names := maps.Clone(want)
	maps.Copy(names, c.replica)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		has, wanted := c.replica[name], want[name]
		same := has != nil && wanted != nil && has.Seq == wanted.Seq && maps.Equal(has.Records, wanted.Records)
		if c.follows(name) && !same && !c.endsAsItMay(name, has, wanted) {
			c.violate(ruleFeed, "a consumer ends with another "+name+" than the store", c.q, has, wanted)
		}
	}
}
