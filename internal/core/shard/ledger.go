package shard

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The ledger is the same in both regions because each files an entry from the entry alone, and
// because an item changes state only by an entry in the log of the tenant's owner.

const (
	open       = pb.StrandedState_STRANDED_STATE_OPEN
	replayed   = pb.StrandedState_STRANDED_STATE_REPLAYED
	discarded  = pb.StrandedState_STRANDED_STATE_DISCARDED
	superseded = pb.StrandedState_STRANDED_STATE_SUPERSEDED
)

// itemName sorts a tenant's items in the order they were written. In base64 it is the item's id.
func itemName(p ownership.Position, e *shardpb.Entry) []byte {
	name := append([]byte(e.Tenant), 0)
	for _, n := range []uint64{e.Epoch, e.Seq, p.Incarnation} {
		name = binary.BigEndian.AppendUint64(name, n)
	}
	return binary.AppendUvarint(name, p.Offset)
}

var idSpelling = base64.RawURLEncoding.Strict()

func parseItemID(id string) (name []byte, tenant string, ok bool) {
	name, err := idSpelling.DecodeString(id)
	tenant, _, ok = strings.Cut(string(name), "\x00")
	return name, tenant, ok && err == nil && tenant != unborn
}

// TenantOfStranded returns the tenant of the ledger's item with this id.
func TenantOfStranded(id string) (string, bool) {
	_, tenant, ok := parseItemID(id)
	return tenant, ok
}

func itemPosition(item *shardpb.Item) ownership.Position {
	return ownership.Position{Origin: item.Origin, Incarnation: item.Write.Incarnation, Offset: item.Offset, Term: ownership.Term(item.Write.Term)}
}

// file counts a stranded entry and, if it is a write, puts it in the ledger and returns its item.
func (c *change) file(in *ownership.Stranding, p ownership.Position, e *shardpb.Entry) (item *shardpb.Item) {
	c.restated = true
	switch e.Kind {
	case shardpb.Kind_KIND_REJOIN:
		c.recordLoss(e) // what was lost stays lost, whatever became of the entry that says so
	case shardpb.Kind_KIND_CREATION:
		in.Creations++
	case shardpb.Kind_KIND_MOVE:
		in.Moves += countTenants(e.Handovers)
	case shardpb.Kind_KIND_WRITE:
		in.Writes++
		c.state.StrandedOpen++
		name := itemName(p, e)
		e.Incarnation, e.Term, e.Resolutions, e.Dictionaries = p.Incarnation, uint64(p.Term), nil, nil
		item = &shardpb.Item{Write: e, Origin: p.Origin, Offset: p.Offset, StrandedBy: in.Term, State: open}
		c.set(c.item(name), codec.Encode(item))
		c.addNamesake(hashKey(e.Tenant, replayKey(item)), name)
	}
	return item
}

// filing gathers what the other region's stranded entries call for in this one.
type filing struct {
	retried []*shardpb.Resolution
	rivals  []*shardpb.Handover
}

// fileReceived files an entry that came from the other region and that a takeover stranded.
func (c *change) fileReceived(f *filing, p ownership.Position, by ownership.Term, e *shardpb.Entry) {
	item := c.file(c.account.Log(p.Origin).Strand(p.Incarnation, p.Offset, by), p, e)
	f.rivals = append(f.rivals, e.Handovers...)
	if item != nil {
		c.noteIfRetried(f, item)
	}
}

func (c *change) noteIfRetried(f *filing, item *shardpb.Item) {
	if c.tenants.authority(item.Write.Tenant).owner != c.here {
		return
	}
	if made, _ := c.madeAgain(item); made {
		f.retried = append(f.retried, &shardpb.Resolution{Item: itemName(itemPosition(item), item.Write), State: superseded})
	}
}

// matchEarlierTerms matches older items with their retries, once the deposed region has rejoined.
// It was the owner's task, and this takeover may have cut it short.
func (c *change) matchEarlierTerms() {
	a := c.account
	earlier := func(s *ownership.Stranding) bool { return s.Term < a.Term }
	if c.state.StrandedOpen == 0 || !slices.ContainsFunc(slices.Concat(a.Outbox.Strandings, a.Inbox.Strandings), earlier) {
		return
	}
	var f filing
	start, end := c.table(tableLedger)
	c.scan(start, end, func(_, value []byte) bool {
		var item shardpb.Item
		if c.check(item.UnmarshalVTUnsafe(value)); c.err == nil && item.State == open && item.StrandedBy < a.Term {
			c.noteIfRetried(&f, &item)
		}
		return c.err == nil
	})
	c.actOn(&f)
}

// actOn closes the items whose clients have already retried them here, and raises each tenant past
// any epoch that a stranded rival gave it, so that no epoch that a client has seen is still to come.
func (c *change) actOn(f *filing) {
	if !c.account.Writable() {
		return
	}
	if len(f.retried) > 0 {
		c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION, Resolutions: f.retried})
	}
	var raises []*shardpb.Handover
	raised := map[string]bool{}
	for _, rival := range slices.Backward(f.rivals) { // the highest epoch first
		if t := c.tenants.current(rival.Tenant); t.owner == c.here && t.exists() && t.epoch < rival.Epoch && !raised[rival.Tenant] {
			raises = append(raises, t.handOver(rival.Tenant, t.home, c.here, ownership.NextEpoch(rival.Epoch, c.here)))
			raised[rival.Tenant] = true
		}
	}
	if len(raises) > 0 {
		c.append(&shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

// restate sets an item's state.
func (c *change) restate(name []byte, state pb.StrandedState, actor string, unixMs int64) {
	item := &shardpb.Item{}
	if !c.load(c.item(name), item) {
		return
	}
	if item.State == open {
		c.state.StrandedOpen--
	}
	if state == open {
		c.state.StrandedOpen++
	}
	c.state.StrandedStates |= 1 << state
	item.State, item.ResolvedBy, item.ResolvedUnixMs = state, actor, unixMs
	c.set(c.item(name), codec.Encode(item))
	c.restated = true
}

// mayList reports whether the ledger may have an item in a state, so that it is worth a scan.
func (v *view) mayList(state pb.StrandedState) bool {
	switch state {
	case replayed, discarded, superseded:
		return v.strandedStates&(1<<state) != 0
	case open:
		return v.strandedOpen > 0
	}
	return true
}

// describeItem shows an item beside its records as they are now.
func (s *source) describeItem(name []byte, item *shardpb.Item) *pb.StrandedWrite {
	w := item.Write
	described := &pb.StrandedWrite{
		Id: idSpelling.EncodeToString(name), Tenant: w.Tenant, Epoch: w.Epoch, Seq: w.Seq, Token: itemPosition(item).Token(w.Tenant),
		IdempotencyKey: w.IdempotencyKey, State: item.State, Term: ownership.Term(item.StrandedBy).Number(),
		WrittenUnixMs: w.UnixMs, ResolvedBy: item.ResolvedBy, ResolvedUnixMs: item.ResolvedUnixMs, BeforeUnknown: w.Undo == nil,
	}
	for i, op := range w.Ops {
		described.Ops = append(described.Ops, &pb.StrandedOp{
			Key: op.Key, Before: s.documentBefore(w, i), Value: s.unpack(op.Value),
			Current: s.unpack(parseRecord(s.get(s.record(w.Tenant, op.Key))).packed),
		})
	}
	return described
}

// documentBefore returns what a stranded write's operation overwrote. A salvaged write may not know.
func (s *source) documentBefore(w *shardpb.Entry, op int) []byte {
	if op >= len(w.GetUndo().GetBefore()) {
		return nil
	}
	before, refers := reference(w.Undo.Before[op])
	if refers {
		p := ownership.Position{Incarnation: w.Incarnation, Offset: before.offset}
		var earlier shardpb.Item
		if !s.load(s.item(itemName(p, &shardpb.Entry{Tenant: w.Tenant, Epoch: before.epoch, Seq: before.seq})), &earlier) {
			s.check(fmt.Errorf("a stranded write overwrote that of entry %d, which the ledger lacks", before.offset))
			return nil
		}
		before.packed = documentLeft(earlier.Write, w.Ops[op].Key)
	}
	return s.unpack(before.packed)
}
