package apply

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/numbering"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The owner gives a commit its numbers as it works the commit out (package numbering). The entry carries the changes of
// the table with what they replace, so the other region only stores them, and a retraction can take them back.
//
// A replay keeps the numbers that its write was given, and leaves the counts alone: the takeover has passed them.

// needsNumber is false of a stranded write's next, unless only its command was rescued.
func needsNumber(op edit.Op) bool { return op.Next != nil && op.Sum == nil }

func hasNumber(op edit.Op) bool { return op.Next != nil && op.Sum != nil }

// takeNumbers gives a commit the numbers that it lacks, and returns what its entry is to change, or nil. It stores
// nothing, so a commit that is refused has used none.
func (c *Change) takeNumbers(w *rules.Working) (*shardpb.NumbersChange, *pb.Error) {
	if !slices.ContainsFunc(w.Ops, needsNumber) {
		return nil, nil
	}
	was, now := c.NumbersOf(w.Tenant, c.current(w.Tenant), c.ShardState)
	numbering.NoteDelivery(now, c.Here, KnownDelivered(c.State))
	change, counts := &shardpb.NumbersChange{Was: was, Now: now}, map[string]*shardpb.CountChange{}
	for i := range w.Ops {
		op := &w.Ops[i]
		if !needsNumber(*op) {
			continue
		}
		name := op.Next.Sequence
		if name == "" {
			now.Shift = max(now.Shift, op.Next.RestoresAbove)
			if op.Next.RestoresAbove != 0 && c.Allows(release.RestoresPassTakeovers) {
				now.Shift = max(now.Shift, numbering.RestoredShift(op.Next.RestoresAbove, c.current(w.Tenant)))
			}
			noteRestore(now, op.Next, c.current(w.Tenant))
			continue
		}
		if counts[name] == nil {
			counts[name] = c.beginCount(w.Tenant, name, change)
		}
		counts[name].Now++
		now.Given++
		number := now.Shift + counts[name].Now
		op.Sum = new(int64(number))
		if number > limits.HighestNumber {
			op.Failure = edit.Failf(pb.ReasonOverflow, "cannot be given a number, since sequence %q has reached 2^53", name)
		}
	}
	return change, c.refuseNumbers(now)
}

// beginCount adds a sequence to a change.
func (c *Change) beginCount(tenant, sequence string, change *shardpb.NumbersChange) *shardpb.CountChange {
	count := &shardpb.CountChange{Sequence: sequence}
	keyspace.Uvarints(c.Get(c.sequenceKey(tenant, sequence)), &count.Was)
	count.Now = count.Was
	if count.Was == 0 {
		change.Now.Sequences++
	}
	change.Counts = append(change.Counts, count)
	return count
}

// refuseNumbers returns nil if a tenant's sequences may come to this.
func (c *Change) refuseNumbers(n *shardpb.Numbers) *pb.Error {
	switch {
	case n.Sequences > limits.Sequences:
		return pb.Errorf(pb.Code_CODE_TOO_LARGE, "a tenant may have %d sequences; use one that it has", limits.Sequences)
	case n.Given-n.Delivered > limits.UnreplicatedNumbers:
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "the tenant has taken %d numbers that %s has not heard of, and a takeover "+
			"could give further ones twice; try again once it has caught up", limits.UnreplicatedNumbers, c.Here.Other().Name())
	}
	return nil
}

func (c *Change) sequenceKey(tenant, sequence string) []byte {
	return c.Named(schema.Sequences, tenant+"\x00"+sequence)
}

// keepNumbers makes a write's changes of its tenant's sequences.
func (c *Change) keepNumbers(origin pb.Region, offset uint64, e *shardpb.Entry) {
	if e.Numbers == nil {
		return
	}
	now := e.Numbers.Now.CloneVT()
	now.LastOrigin, now.LastOffset = origin, offset
	c.store(c.Named(schema.Sequences, e.Tenant), now)
	for _, count := range e.Numbers.Counts {
		c.setCount(e.Tenant, count.Sequence, count.Now)
	}
}

// retractNumbers takes those back.
func (c *Change) retractNumbers(e *shardpb.Entry) {
	if e.Numbers == nil {
		return
	}
	c.putNumbersBack(e.Tenant, e.Numbers)
	for _, count := range e.Numbers.Counts {
		c.setCount(e.Tenant, count.Sequence, count.Was)
	}
}

func (c *Change) putNumbersBack(tenant string, change *shardpb.NumbersChange) {
	if key := c.Named(schema.Sequences, tenant); change.Was == nil {
		c.delete(key)
	} else {
		c.store(key, change.Was)
	}
}

func (c *Change) setCount(tenant, sequence string, count uint64) {
	if key := c.sequenceKey(tenant, sequence); count == 0 {
		c.delete(key)
	} else {
		c.Set(key, binary.AppendUvarint(nil, count))
	}
}

// A tenant's next number must pass every takeover since its last, and only its history tells those from moves. So that
// the history always reaches back far enough, a move catches the sequences up as a commit that took no number would.

// epochsBeforeCatchingUp leaves half of the history for the epochs that are no moves.
const epochsBeforeCatchingUp = rules.EpochsShown / 2

// catchUpNumbers is for the handover of a move that has yet to be appended.
func (c *Change) catchUpNumbers(h *shardpb.Handover) {
	if !c.Allows(release.NumbersFollowMoves) || h.Tenant == keyspace.Uncreated {
		return
	}
	history := c.EpochChanges(h.Tenant)
	if len(history) < epochsBeforeCatchingUp {
		return
	}
	was, now := c.NumbersOf(h.Tenant, c.current(h.Tenant), c.ShardState)
	// A tenant that has yet to take a number is caught up only while its first would be 1.
	matters := numbering.Highest(was) != 0 || now.Shift == 0
	if matters && was.GetEpoch() < history[len(history)-epochsBeforeCatchingUp].Epoch {
		h.Numbers = &shardpb.NumbersChange{Was: was, Now: now}
	}
}
