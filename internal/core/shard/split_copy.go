package shard

import (
	"bytes"
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostUnsentBytes bounds the changes that wait for a child. A copy that falls so far behind is given up.
const mostUnsentBytes = 64 << 20

// Copy is what a parent's leader has yet to send its child: the keys that it has not come to, and each change since the
// copy began. It holds no snapshot. A piece may show a key as it is after changes that are still to be sent, but those
// then set it again, in order, so the child ends with what the parent has.
type Copy struct {
	shard *Shard
	// child tells which keys are the child's. It has no store.
	child      source
	pieceBytes int

	// next is nil once the scan is over.
	next        []byte
	unsent      []*shardpb.KeyChange
	unsentBytes int
}

// BeginCopy begins one for the last child of a layout. It has the changes of every command that is proposed from now
// on, so one such must be applied before its first piece is made.
func (s *Shard) BeginCopy(layout *pb.Layout, bytesAPiece int) *Copy {
	first, _ := s.keys.span()
	child := source{keys: s.keys, descent: &shardpb.Descent{Shard: layout.Count() - 1, Layout: layout}}
	n := &Copy{shard: s, child: child, pieceBytes: cmp.Or(bytesAPiece, pieceBytes), next: first}
	s.copy.Store(n)
	return n
}

// Intact reports whether the copy has every change so far.
func (n *Copy) Intact() bool { return n.shard.copy.Load() == n }

// End gives the copy up.
func (n *Copy) End() { n.shard.copy.CompareAndSwap(n, nil) }

// Scanned reports whether only changes are left to send.
func (n *Copy) Scanned() bool { return n.next == nil }

// Level reports whether one more piece would have all that is left.
func (n *Copy) Level() bool { return n.Scanned() && n.unsentBytes <= pieceBytes }

// Idle reports whether nothing is left.
func (n *Copy) Idle() bool { return n.Scanned() && len(n.unsent) == 0 }

// CanBeCopied reports whether a clone of the shard would be of use. A clone has stand-ins for lost records, as after a
// re-seed. But it would not know that its outbox or its undos have holes.
func (s *Shard) CanBeCopied() bool {
	a := s.ShardState()
	return !a.Hollow && !a.Damaged && s.state.Replay == nil && !s.CannotSeed() && !s.UndoLost()
}

// Seal has the shard store all that it has only in memory, and then refuse every proposal until Unseal.
func (s *Shard) Seal(done func(Result)) {
	s.Flush(done)
	s.sealed = true
}

// Flush commits a command that changes nothing.
func (s *Shard) Flush(done func(Result)) {
	s.Propose(&shardpb.Command{Body: &shardpb.Command_Flush{Flush: &shardpb.Step{}}}, done)
}

// Unseal may be called at any time.
func (s *Shard) Unseal() { s.sealed = false }

// Sealed reports whether the leader refuses proposals just now, because it is about to divide.
func (s *Shard) Sealed() bool { return s.sealed }

// noteChange keeps a change for the child, with its value. A nil value is a delete, of one key or up to an end.
func (c *change) noteChange(key, value, end []byte) {
	child := c.copy.child
	if !child.holds(key) || end == nil && child.isForeignKey(child.tableOf(key), child.rest(key), value) {
		return
	}
	noted := &shardpb.KeyChange{Key: child.portable(key), Value: value}
	if end != nil {
		noted.End = child.portable(end)
	}
	c.keyChanges = append(c.keyChanges, noted)
}

// passChanges gives the copy those of a batch that is committed, and of any settling before it.
func (s *Shard) passChanges(c *change) {
	changes, n := s.work.keyChanges, c.copy
	s.work.keyChanges = nil
	if n == nil {
		return
	}
	for _, noted := range changes {
		n.unsent = append(n.unsent, noted)
		n.unsentBytes += noted.SizeVT()
	}
	if c.switched || n.unsentBytes > mostUnsentBytes {
		n.End()
	}
}

// Changes takes the oldest that are unsent, about a piece of them.
func (n *Copy) Changes() (changes []*shardpb.KeyChange) {
	for size := 0; len(n.unsent) > 0 && size <= pieceBytes; {
		oldest := n.unsent[0]
		n.unsent[0] = nil
		n.unsent = n.unsent[1:]
		n.unsentBytes -= oldest.SizeVT()
		size += oldest.SizeVT()
		changes = append(changes, oldest)
	}
	return changes
}

// Scan reads the next keys off the loop, unless changes are waiting, and then calls done.
func (n *Copy) Scan(done func([]*shardpb.KeyChange)) {
	if n.Scanned() || len(n.unsent) > 0 {
		done(nil)
		return
	}
	var keys []*shardpb.KeyChange
	next, lost := n.next, n.shard.WrittenOff()
	n.shard.m.Go(func() { keys, next = n.read(next, lost) }, func() {
		n.next = next
		done(keys)
	})
}

// read returns about a piece of the child's keys, and the key to go on from. It stops short of a value that awaits repair.
func (n *Copy) read(from []byte, lost LostValues) (keys []*shardpb.KeyChange, next []byte) {
	scan := copyScan{child: n.child, lost: lost, room: n.pieceBytes, next: from}
	_, end := n.child.span()
	read := n.shard.look(func(r *reading) {
		for scan.next != nil && scan.room > 0 && r.err == nil {
			start := scan.next
			scan.next = nil
			r.check(storage.ScanPastDamage(r.from, start, end, scan.visit))
		}
	})
	if !read {
		return nil, from
	}
	return scan.keys, scan.next
}

// copyScan makes one piece.
type copyScan struct {
	child source
	lost  LostValues
	room  int
	keys  []*shardpb.KeyChange
	next  []byte
}

// seekBytes is what passing over a tenant counts for.
const seekBytes = 256

func (s *copyScan) visit(key, value []byte, damage *engine.Damage) bool {
	t, portable := s.child.tableOf(key), s.child.portable(key)
	foreign := s.child.isForeignKey(t, s.child.rest(key), value)
	switch {
	case foreign && t.ByTenant():
		tenant, _, _ := bytes.Cut(s.child.rest(key), []byte{0})
		_, s.next = s.child.ofTenant(t, string(tenant))
		s.room -= seekBytes
		return false
	case s.room <= 0 || damage != nil && !foreign && !(s.lost.has(damage) && t.Dispensable()):
		s.next, s.room = bytes.Clone(key), 0
		return false
	case foreign:
	case damage != nil:
		portable, value = doWithout(portable, s.lost, damage)
		fallthrough
	default:
		s.keys = append(s.keys, &shardpb.KeyChange{Key: portable, Value: append([]byte{}, value...)})
	}
	s.room -= len(key) + len(value)
	return true
}

// Blank reports whether a child has nothing that a copy of its parent could replace.
func (s *Shard) Blank() bool { return isBlank(s.state) }

func isBlank(state *shardpb.State) bool {
	a := state.ShardState
	unharmed := !a.Damaged && state.Replay == nil
	return a.Hollow && unharmed && a.Phase < ownership.Phase_PHASE_SALVAGING && len(state.Descent.GetReleases()) == 0
}

// stageCopy puts a piece in the child's spare bank, and changes nothing else.
//
// A first piece names the copy that it replaces. So one from a former leader of the parent, however late, cannot
// destroy the copy with which the present leader is about to divide.
func (rc *recovery) stageCopy(c *change, p *shardpb.CopyPiece) Result {
	d := c.editDescent()
	if p.Number == 0 && p.Replaces == d.LastCopy && (p.Overrides || isBlank(c.state)) {
		rc.banks.dropStaged(c)
		rc.banks.releaseOldBank(c, true)
		c.deleteRange(c.otherBank().span())
		d.LastCopy, d.Staging = p.Copy, &shardpb.Staging{}
	}
	switch {
	case d.Staging == nil || p.Copy != d.LastCopy || p.Number > d.Staging.NextPiece:
		return refusedBatch("it is not the next piece of the copy")
	case p.Number < d.Staging.NextPiece:
		return Result{} // Its answer was lost.
	}
	spare := c.otherBank()
	for _, change := range p.Changes {
		switch key := spare.local(change.Key); {
		case change.End != nil:
			c.deleteRange(key, spare.local(change.End))
		case change.Value == nil:
			c.delete(key)
		default:
			c.set(key, change.Value)
			d.Staging.HasStandIns = d.Staging.HasStandIns || lostBehind(change.Key, change.Value) != nil
		}
	}
	d.Staging.NextPiece++
	c.state.SeedBeganMs = c.state.ClockMs
	d.Staging.Parent = bytes.Clone(p.Parent)
	d.Staging.WholeRestart, d.Staging.LossyRestart = false, false // The parent has yet to divide.
	return Result{}
}
