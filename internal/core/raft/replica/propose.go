package replica

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
)

// Why a proposal or a barrier is refused.
var (
	ErrNotLeader = errors.New("this copy does not lead its group")
	ErrBusy      = errors.New("the group has too much work under way")
	ErrTooLarge  = errors.New("the proposal is too large")
)

const (
	proposalBytes  = limits.MessageBytes - 2*appendBytes
	unappliedBytes = 16 << 20 // a group's proposals on their way
)

// The first byte of an entry's data says what it is. A new leader's first entry has no data.
const (
	kindProposals = wal.KindProposals
	kindRestart   = 2 // a byte of flags, the nonce, and from feature level 4 Restart.Shared
	kindBranch    = 3 // a nonce
	kindVoid      = 4 // the index and the place of a proposal
	kindMarker    = 9 // a nonce; see reassemble.go

	kindComparison = 10 // a nonce; see divergence.go
	kindNotice     = 11 // a Need, of the next entry
)

// Propose appends a copy of some data, given in parts, to the group's log. An error means that it did not. The state
// machine recognises its own proposals when it applies them.
func (g *Group) Propose(parts ...[]byte) error { return g.ProposeNeeding(Need{}, parts...) }

// ProposeNeeding is Propose for what may take more to apply than its size shows.
func (g *Group) ProposeNeeding(need Need, parts ...[]byte) error {
	err := g.gather(need, parts...)
	if err == nil {
		g.pipeline.joinRound()
		g.lead.hurriedAt = g.host.m.Now()
	}
	return err
}

// ProposeUnhurried is Propose for what may wait a few milliseconds, if that saves work.
func (g *Group) ProposeUnhurried(data []byte) error {
	err := g.gather(Need{}, data)
	if err == nil {
		g.pipeline.linger()
	}
	return err
}

// gather adds a proposal to the group's next entry.
func (g *Group) gather(need Need, parts ...[]byte) error {
	l, size := g.lead, 0
	for _, part := range parts {
		size += len(part)
	}
	switch {
	case l == nil || !g.status.Leading || l.successor != nil || !l.branched:
		return ErrNotLeader
	case size > proposalBytes:
		return ErrTooLarge
	case l.unapplied > unappliedBytes || g.host.syncer.full():
		return ErrBusy
	}
	// One round's proposals share an entry, and with it all that Raft spends on an entry.
	if len(l.proposals)+size > applyBytes || l.need.Memory+need.Memory > mostJobBytes {
		g.pipeline.submitProposals()
	}
	before := len(l.proposals)
	if before == 0 {
		l.proposals = append(l.proposals, kindProposals)
	}
	l.proposals = codec.AppendNumbers(l.proposals, uint64(size))
	for _, part := range parts {
		l.proposals = append(l.proposals, part...)
	}
	g.expectApplied(len(l.proposals) - before)
	l.need = l.need.plus(need)
	g.expectMade(need.Made)
	g.wake()
	g.host.cadence.proposals++
	g.host.proposedBytes.Add(int64(size))
	return nil
}

func (pl *pipeline) submitProposals() {
	l := pl.lead
	if len(l.proposals) == 0 {
		return
	}
	// Raft copies the data. It refuses only if it has just lost the lead, which Status will show.
	if l.need.Memory >= leastNoticed {
		_ = pl.node.Propose(l.need.notice())
	} else {
		pl.expectMade(-l.need.Made) // Too little to follow further.
	}
	_ = pl.node.Propose(l.proposals)
	pl.noteProposed(l.proposals)
	l.need = Need{}
	pl.touch()
	l.proposals = l.proposals[:0]
	if cap(l.proposals) > applyBytes {
		l.proposals = nil
	}
}

// proposeRestart runs before a new leader can be Leading, so nothing of its own precedes the Restart.
func (pl *pipeline) proposeRestart() {
	if pl.lead != nil && pl.verifier.owed.term > pl.term() {
		// No Restart of this term would settle the suspected loss. The replica that suspects it would end this term by answering
		// a heartbeat, but it may have died, and the group would then never be led.
		pl.replicator.yieldToTerm(pl.verifier.owed.term)
		return
	}
	if pl.lead == nil || pl.verifier.owed.term == 0 || pl.lead.restarted {
		return
	}
	// A voter that stayed up answers for nothing if entries may be lost. Say c is cut off while a and b commit a move, and those two
	// then come back empty. The group goes on from c, and has forgotten as much as if all three were on old disks.
	owed := pl.verifier.owed
	flags := flagIf(owed.whole || owed.lossy, flagWhole) | flagIf(owed.lossy, flagLossy) | flagWide
	flags |= flagIf(owed.presumed, flagPresumed) | flagListed
	data := binary.BigEndian.AppendUint64([]byte{kindRestart, byte(flags)}, pl.host.m.Random()|1)
	if pl.host.Level() >= release.Rolling {
		data = binary.BigEndian.AppendUint64(data, pl.verifier.sharedIndex())
	}
	pl.lead.restarted = pl.node.Propose(data) == nil
	pl.lead.branched = pl.lead.branched || pl.lead.restarted
}

// proposeBranch runs before a leader proposes anything at an index where another replica may hold
// something else. Should the disks that decided between the two be lost, the other comes back to life.
func (pl *pipeline) proposeBranch() {
	if l := pl.lead; l != nil && !l.branched {
		l.branched = pl.id == DirectoryGroup || pl.node.Propose(binary.BigEndian.AppendUint64([]byte{kindBranch}, pl.host.m.Random()|1)) == nil
	}
}

func nonceIn(e *raftpb.Entry, kind byte) (nonce uint64) {
	if data := e.GetData(); len(data) == 9 && data[0] == kind {
		return binary.BigEndian.Uint64(data[1:])
	}
	return 0
}

func restartIn(e *raftpb.Entry) *Restart {
	data := e.GetData()
	if len(data) != 10 && len(data) != 18 || data[0] != kindRestart {
		return nil
	}
	var shared uint64
	if len(data) == 18 {
		shared = binary.BigEndian.Uint64(data[10:])
	}
	return &Restart{
		Shared:   shared,
		Nonce:    binary.BigEndian.Uint64(data[2:]),
		Whole:    data[1]&flagWhole != 0,
		Lossy:    data[1]&flagLossy != 0,
		Presumed: data[1]&flagPresumed != 0,
		Unlisted: data[1]&(flagPresumed|flagListed) == flagPresumed,
		Narrow:   data[1]&flagWide == 0,
	}
}
