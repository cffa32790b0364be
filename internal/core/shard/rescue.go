package shard

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/packing"
	"tidewell.dev/homeport/internal/core/replica"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// If an entry of the Raft log is lost on all three replicas, the commands after it cannot be applied (replica/rescue.go).
// Those that had crossed the link come back from the other region, as after any loss of disks. The rest are filed in the
// ledger, by an entry of the outbox, so that both regions have them.
//
// Such an item is a request, and not a write: nobody knows what its client was answered, nor what it overwrote. It has
// no seq and no token, keeps its conditions, and is replayed only by force. In place of a position in the outbox, it is
// named by its order in the Raft log and the ID of its command, which are the same whichever replica sends it.

// clockSlackMs is how far back in time the outbox is searched beyond a command, since leaders' clocks differ.
const clockSlackMs = 60_000

// isRescued reports whether an item was filed here, and not by a takeover.
func isRescued(item *shardpb.Item) bool { return item.StrandedBy == 0 }

// Extract implements replica.Rescuer. Each write is an Item.
func (s *Shard) Extract(proposals []replica.Proposal) ([][]byte, error) {
	view := s.behind.Load()
	if view.Account == nil {
		return nil, errors.New("the shard is not loaded")
	}
	src, adopted := source{keys: view.keys, from: s.group.Store()}, map[packing.ID][]byte{}
	parsed := map[packing.ID]*packing.Dictionary{}
	unpack := func(packed []byte) (_ []byte, err error) {
		id := packing.Needs(packed)
		if id != 0 && parsed[id] == nil {
			if adopted[id] == nil {
				adopted[id] = src.get(src.dictionaryKey(id))
			}
			if parsed[id], err = packing.Parse(adopted[id]); err != nil {
				return nil, err
			}
		}
		return packing.Unpack(nil, parsed[id], packed)
	}
	writes := make([][]byte, len(proposals))
	for i, p := range proposals {
		var command shardpb.Command
		src.check(command.UnmarshalVTUnsafe(p.Data))
		if stored := command.GetDictionary(); stored != nil {
			adopted[packing.IDOf(stored)] = stored
		}
		e, err := requestIn(&command, unpack)
		if err != nil && src.err == nil {
			s.m.Log().Error("a write is lost with the dictionary that it was packed with", "shard", s.ID, "tenant", command.GetCommit().GetTenant())
		} else if e != nil {
			e.UnixMs, e.Incarnation = command.UnixMs, p.Order
			writes[i] = codec.Encode(&shardpb.Item{Write: e, Origin: s.region, Offset: command.Id})
		}
	}
	if s.ahead.Load().interruptions != view.interruptions {
		src.check(errors.New("the shard was replaced meanwhile"))
	}
	return writes, src.err
}

// requestIn returns the write or the creation that a command asks for, or nil.
func requestIn(command *shardpb.Command, unpack func([]byte) ([]byte, error)) (*shardpb.Entry, error) {
	if r := command.GetCreate(); r != nil {
		return &shardpb.Entry{Kind: shardpb.Kind_KIND_CREATION, Tenant: r.Tenant, Handovers: []*shardpb.Handover{{Tenant: r.Tenant, Home: r.Home}}}, nil
	}
	r := command.GetCommit()
	if r == nil {
		return nil, nil
	}
	for _, op := range r.Ops {
		document, err := unpack(op.Value)
		if err != nil {
			return nil, err
		}
		op.Value = packing.Pack(nil, document)
	}
	return &shardpb.Entry{Tenant: r.Tenant, Ops: r.Ops, IdempotencyKey: r.IdempotencyKey, Fingerprint: command.Fingerprint}, nil
}

// Rescue implements replica.Rescuer. It waits until the shard is writable, and so has what the other region had of its outbox.
func (s *Shard) Rescue(writes [][]byte, done func(ok, hadFirst bool)) {
	var items []*shardpb.Item
	var had int
	var ok bool
	s.m.Go(func() {
		ok = s.look(func(r *reading) {
			for _, write := range writes {
				item := &shardpb.Item{}
				r.check(item.UnmarshalVT(write))
				items = append(items, item)
			}
			if had = -1; r.err == nil && r.view.Writable() {
				had = r.reachedOutbox(items)
			}
		})
	}, func() {
		if !ok || had < 0 || had == len(items) {
			done(ok && had >= 0, true)
			return
		}
		s.Propose(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: items[had:]}}}, func(r Result) {
			done(r.Response == nil, had > 0)
		})
	})
}

// request is what a command and the entry that it made have in common.
type request struct {
	unixMs      int64
	tenant, key string
	fingerprint uint64
}

func requestOf(e *shardpb.Entry) request {
	return request{e.UnixMs, e.Tenant, e.IdempotencyKey, e.Fingerprint}
}

// reachedOutbox counts the items up to the last write that the outbox has. The outbox is a prefix of what was
// accepted, so any of those that it lacks was refused.
func (r *reading) reachedOutbox(items []*shardpb.Item) (n int) {
	made, log := map[request]int{}, r.view.Outbox
	since, until := items[0].Write.UnixMs-clockSlackMs, items[len(items)-1].Write.UnixMs+clockSlackMs
	for last, older := log.End, false; last > log.Trimmed && !older && r.err == nil; {
		first := last - min(last-log.Trimmed, UndoStepEntries) + 1
		for next := first; next <= last; {
			entries := r.entries(r.shard.region, next, last, UndoStepEntries, pieceBytes)
			if len(entries) == 0 {
				break // it was trimmed just now
			}
			for _, raw := range entries {
				var e shardpb.Entry
				if r.check(e.UnmarshalVT(raw)); e.Kind == shardpb.Kind_KIND_WRITE && e.UnixMs <= until {
					made[requestOf(&e)]++
					older = older || e.UnixMs < since
				}
			}
			next += uint64(len(entries))
		}
		last = first - 1
	}
	for i, item := range items {
		if q := requestOf(item.Write); made[q] > 0 {
			made[q], n = made[q]-1, i+1
		}
	}
	return n
}

// rescue files the items that no replica has sent before.
func (c *change) rescue(r *shardpb.Rescue) Result {
	if e := Unwritable(c.account); e != nil {
		return refused(e)
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESCUE, Rescued: slices.DeleteFunc(r.Items, c.wasRescued)}
	if len(e.Rescued) == 0 {
		return Result{}
	}
	for _, item := range e.Rescued {
		item.Write.Epoch, item.Write.Term = c.tenants.current(item.Write.Tenant).epoch, c.account.Term
	}
	c.append(e)
	var filed filing
	c.noteRescued(&filed, e)
	c.actOn(&filed)
	return Result{}
}

// wasRescued also skips the creation of a tenant that exists.
func (c *change) wasRescued(item *shardpb.Item) bool {
	tenant := item.Write.Tenant
	if isCreation(item) && judgeCreation(item, c.tenants.current(tenant)).made {
		return true
	}
	// A name has the tenant's epoch at the time of filing, so only its end is the same each time.
	identity := nameOf(item)[len(itemPrefix(tenant, 0, 0)):]
	names := slices.Concat(c.findNamesakes(hashKey(tenant, replayKey(item))), c.watchOf(tenant).Creations)
	return slices.ContainsFunc(names, func(name []byte) bool { return bytes.HasSuffix(name, identity) })
}

// enactRescue is never undone, and is repeated if a takeover strands the entry.
func (c *change) enactRescue(e *shardpb.Entry) {
	for _, item := range e.Rescued {
		if item = item.CloneVT(); c.get(c.item(nameOf(item))) == nil {
			c.restated = true
			c.addItem(&ownership.Stranding{}, itemPosition(item), item.Write)
		}
	}
}

// noteRescued has the tenants' owner close the items that their clients have already made again.
func (c *change) noteRescued(f *filing, e *shardpb.Entry) {
	for _, rescued := range e.Rescued {
		if item := (&shardpb.Item{}); c.load(c.item(nameOf(rescued)), item) && item.State == open {
			c.noteIfDecided(f, item)
		}
	}
}
