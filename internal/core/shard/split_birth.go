package shard

import (
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// IsBorn reports whether a shard has dealt with the release that its grant names, if any, and awaits no other.
// Until then it does nothing for a client or for its peer shard. Safe from any goroutine.
func (s *Shard) IsBorn(release *ownership.Release) bool {
	if !s.IsChild {
		return true
	}
	d := s.Descent()
	return d.GetBornOf() != 0 && d.Staging == nil && (release == nil || release.Copy == d.BornOf)
}

// bear gives a child its tenants. It nearly always has the copy that its parent names, and adopts that. Otherwise:
//
//   - A child that has nothing has lost its disks, or its parent had nothing to copy. Its peer shard re-seeds it.
//   - A child that has tenants, and was sent no copy, has outlived a parent that forgot it. It goes on.
//   - One that has tenants and lacks the copy is not the history that was sent it, and so may lack writes.
func (rc *recovery) bear(c *change, b *shardpb.Birth) {
	d, release := c.editDescent(), b.Release
	staging := d.Staging
	d.Staging = nil
	adopts := len(staging.GetParent()) > 0 && d.LastCopy == release.Copy
	if staging != nil && !adopts {
		c.deleteRange(c.otherBank().span())
	}
	switch {
	case adopts:
		rc.adoptCopy(c, b, staging)
	case d.Layout == nil:
		c.setLayout(b.Layout)
		c.interrupted = true
		c.loadTenants()
	case release.Copied && d.BornOf != release.Copy:
		rc.restart(c, replica.Restart{Nonce: b.Incarnation, Whole: true, Lossy: true})
	}
	c.descent.BornOf = release.Copy
}

func (rc *recovery) adoptCopy(c *change, b *shardpb.Birth, staging *shardpb.Staging) {
	parent := &shardpb.State{}
	c.check(parent.UnmarshalVT(staging.Parent))
	if c.err != nil {
		return
	}
	rc.undos.storeUndos(c)
	rc.logs.storeRuns(c)
	c.storeRows()
	c.setAsideForChild(b.Release, b.Layout, parent.ShardState)
	c.deleteRange(c.span())

	was := c.state
	c.become(parent)
	c.state.SecondBank = !was.SecondBank
	c.state.ClockMs += was.ClockMs - was.SeedBeganMs
	c.state.ClockRaftTerm = was.ClockRaftTerm
	c.state.Losses = MergeLosses(was.Losses, c.state.Losses)
	c.state.MayHaveStandIns = staging.HasStandIns
	c.state.Descent = &shardpb.Descent{Shard: c.shard.ID, LastCopy: was.Descent.LastCopy}
	c.setLayout(b.Layout)

	c.switched, c.interrupted = true, true
	c.drafts = nil
	rc.banks.openBank(c)
	c.narrowState()
	rc.banks.reviewLacking(c)
	// A restart since the last piece may have lost this very command, and writes that followed it.
	rc.restart(c, replica.Restart{Nonce: b.Incarnation, Whole: staging.WholeRestart, Lossy: staging.LossyRestart})
}

// become puts a parent's state in the child's place, less what concerns only the parent's replicas. The parent goes on
// reporting the takeovers so far, so that a sum over all shards counts nothing twice.
func (c *change) become(state *shardpb.State) {
	c.state, c.applying = state, state
	c.shardState = state.ShardState

	state.OldBankKept = false
	state.PreservedLog, state.LostEntries = "", nil
	if c.shardState.Phase == ownership.Phase_PHASE_SEEDING {
		c.shardState.Phase, state.NextPiece = ownership.Phase_PHASE_SALVAGING, 0
	}

	forgetOrderCounts(state)
	c.renameWindow(state.Loss)
	for _, record := range state.Losses {
		_, nonce, _ := strings.Cut(record.Loss.Id, "-")
		record.Loss.Id = strconv.Itoa(int(c.shard.ID)) + "-" + nonce
		c.renameWindow(record.Loss.Window)
	}
	for _, t := range state.Takeovers {
		t.Tenants = 0
		c.renameWindow(t.Loss)
	}
	for _, log := range []*ownership.Log{c.shardState.Outbox, c.shardState.Inbox} {
		for _, s := range log.Strandings {
			s.Writes, s.Creations = 0, 0
			s.Moves, s.Quotas = 0, 0
			s.SettingsOf = nil
		}
	}
}

// renameWindow makes a window of the parent's log one of the child's. It may be nil.
func (c *change) renameWindow(w *pb.LossWindow) {
	if w != nil {
		origin, _, _ := pb.ParseLogName(w.Log)
		w.Log = pb.LogName(origin, c.shard.ID)
	}
}

// noteRestartOfChild remembers a restart for the copy that is staged, if one is.
func (c *change) noteRestartOfChild(r replica.Restart) {
	if staging := c.state.Descent.GetStaging(); staging != nil {
		staging.WholeRestart = staging.WholeRestart || r.Whole
		staging.LossyRestart = staging.LossyRestart || r.Lossy
	}
}
