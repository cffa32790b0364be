package apply

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// indexKind carries a request about a tenant's indexes (indexes_requests.go), or takes a step of building or clearing
// one (indexes_steps.go). It takes no place in its tenant's order. The survivor takes stranded steps again. A
// definition is acknowledged only once it is safe, so only an operator's rival takeover can strand one that was
// (indexes_decisions.go).
type indexKind struct{}

// IndexingsOf returns all that an entry of any kind does to indexes.
func IndexingsOf(e *shardpb.Entry) []*shardpb.Indexing {
	if e.Indexing != nil {
		return []*shardpb.Indexing{e.Indexing}
	}
	return e.IndexChanges.GetChanges()
}

func (indexKind) check(e *shardpb.Entry) error {
	namesNone := func(change *shardpb.Indexing) bool { return change.GetWas() == nil && change.GetNow() == nil }
	if e.Indexing == nil && e.IndexChanges == nil || slices.ContainsFunc(IndexingsOf(e), namesNone) {
		return errors.New("it names no index")
	}
	return nil
}

func (indexKind) misfit(c *Change, origin pb.Region, e *shardpb.Entry) error {
	all := c.IndexesOf(e.Tenant)
	for _, change := range IndexingsOf(e) {
		var here *shardpb.Index
		if i, found := placeOfIndex(all, cmp.Or(change.Was, change.Now)); found {
			here = all[i]
		}
		if t := c.current(e.Tenant); t.Owner != origin || t.Epoch != e.Epoch || !proto.Equal(here, change.Was) {
			return fmt.Errorf("it changes index {%v} of tenant %q at epoch %d, "+
				"but here that is {%v}, and %s owns the tenant at epoch %d",
				change.Was, e.Tenant, e.Epoch, here, t.Owner.Name(), t.Epoch)
		}
	}
	return nil
}

// enact leaves the entry's IndexChanges to entry.go, since a creation may have those too. So does retract.
func (indexKind) enact(c *Change, _ *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	if e.Indexing != nil {
		c.replaceIndex(e.Tenant, e.Indexing.Was, e.Indexing.Now)
		c.moveRows(e.Tenant, e.IndexRows.GetRemoved(), e.IndexRows.GetAdded())
	}
}

func (indexKind) retract(c *Change, _ *ledgerWriter, e *shardpb.Entry) {
	if e.Indexing != nil {
		c.moveRows(e.Tenant, e.IndexRows.GetAdded(), e.IndexRows.GetRemoved())
		c.replaceIndex(e.Tenant, e.Indexing.Now, e.Indexing.Was)
	}
}

func (indexKind) answerStranded(_ *Change, _ *ledgerWriter, f *filing, _ ownership.Position, e *shardpb.Entry) {
	if e.Indexing.GetAlone() {
		f.indexes = append(f.indexes, e.CloneVT())
	}
}

// replaceIndex takes two states of one index. Either may be nil.
func (c *Change) replaceIndex(tenant string, was, now *shardpb.Index) {
	all := withIndexReplaced(c.IndexesOf(tenant), was, now)
	if keyspace.Expires(now) && !c.State.ExpiresRecords {
		c.State.ExpiresRecords, c.Restated = true, true
	}
	t := c.Edit(tenant)
	t.Indexes = uint8(len(all))
	if len(all) > 0 {
		c.Set(c.Named(schema.Indexes, tenant), codec.Encode(&shardpb.Indexes{All: all}))
	} else {
		c.delete(c.Named(schema.Indexes, tenant))
	}
	if !slices.ContainsFunc(all, isUnfinished) {
		c.delete(c.Named(schema.UnfinishedIndexes, tenant))
		return
	}
	c.Set(c.Named(schema.UnfinishedIndexes, tenant), nil)
	if t.Owner == c.Here {
		c.resumeIndexing(tenant)
	}
}

// withIndexReplaced changes the list that it is given.
func withIndexReplaced(all []*shardpb.Index, was, now *shardpb.Index) []*shardpb.Index {
	i, found := placeOfIndex(all, cmp.Or(was, now))
	if found {
		all = slices.Delete(all, i, i+1)
	}
	if now != nil {
		all = slices.Insert(all, i, now)
	}
	return all
}

func placeOfIndex(all []*shardpb.Index, x *shardpb.Index) (i int, found bool) {
	return slices.BinarySearchFunc(all, x, func(a, b *shardpb.Index) int { return cmp.Compare(a.Id, b.Id) })
}

func (indexKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (indexKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (indexKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool)               {}
func (indexKind) item() itemKind                                                                 { return nil }
func (indexKind) setting() settingKind                                                           { return nil }
