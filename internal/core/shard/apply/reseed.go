package apply

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A re-seed is a rejoin for a shard that cannot undo its way back. It first salvages: every entry
// that it holds and the survivor lacks goes to the survivor's ledger. Only then does it ask for the
// survivor's snapshot, which by then has those entries in it, and which replaces it in one step (reseed_staging.go).
// A shard that has trimmed some of those entries goes another way (reseed_trimmed.go).

func (rc *recovery) beginReseed(c *Change, survivor *ownership.ShardState) {
	a := c.ShardState
	rc.renameUnsure(c, survivor)
	common, inboxCommon := a.Outbox.Common(survivor.Inbox), a.Inbox.Common(survivor.Outbox)
	if inboxCommon < a.Inbox.End { // the survivor has forgotten entries, perhaps more than ever came here
		c.State.Loss = &pb.LossWindow{Log: pb.LogName(survivor.Region, c.Shard.ID), AfterOffset: inboxCommon}
	}
	if a.Damaged || a.Outbox.End == 0 || common < survivor.Inbox.End || common < a.Outbox.Trimmed { // this shard has forgotten entries
		c.State.Loss = &pb.LossWindow{Log: pb.LogName(c.Here, c.Shard.ID), AfterOffset: survivor.Inbox.End}
	}
	if a.Phase < ownership.Phase_PHASE_SALVAGING { // or else the survivor's last write may be one that a salvage has made up
		c.State.CommonRequest = survivor.Inbox.LastRequest
	}
	a.Phase, a.Term, a.ForkOffset = ownership.Phase_PHASE_SALVAGING, survivor.Term, survivor.ForkOffset
	if c.State.Common, c.State.InboxCommon = common, inboxCommon; a.TrimmedPast(survivor) { // see reseed_trimmed.go
		c.State.Common, c.State.InboxCommon = a.Outbox.End, a.Inbox.End
	}
}

// salvage files the deposed shard's entries, each once however often it is sent.
//
// A branch keeps the term under which its filing began. Say West files half of East's writes, takes over
// again, and files the rest under its new term. They would seem to have left their tenants' orders only
// where the first half ends, and a replay would overlook what West wrote before that point.
func (rc *recovery) salvage(c *Change, s *shardpb.Salvage) Result {
	a := c.ShardState
	if s.Term != a.Term || !a.ForkOpen() || !a.Writable() || !s.Origin.Valid() {
		return refusedBatch("no re-seed is under way in that term")
	}
	for _, e := range s.Entries {
		if err := CheckEntry(e); err != nil {
			return refusedBatch("an entry cannot be filed: " + err.Error())
		}
	}
	c.giveUpUnreadable(s)
	filed := filing{partedAt: s.PartedAt}
	log, follows, branch, news := a.Log(s.Origin), s.Follows, a.Term, false
	for i, e := range s.Entries {
		p := keyspace.Stamped(s.Origin, s.First+uint64(i), e)
		if previous := log.StrandingOf(follows, p.Offset-1); previous != nil && (i > 0 || s.FollowsInForce) {
			branch = previous.Term
		}
		if log.StrandingOf(p.Incarnation, p.Offset) == nil && !log.Has(p.Incarnation, p.Offset) {
			if log == a.Inbox && p.Offset == log.End+1 && follows == log.Head().Incarnation {
				rc.keepSalvaged(c, e.CloneVT())
			}
			if by := ownership.Term(cmp.Or(s.StrandedBy, branch)); s.Incomplete && e.Kind == shardpb.Kind_KIND_RESTART {
				log.StrandLost(p.Incarnation, p.Offset, by)
				c.Restated = true
			} else {
				rc.ledger.fileReceived(c, &filed, p, by, e)
			}
			news = true
		}
		follows = p.Incarnation
	}
	if t := c.takeover(a.Term); s.Incomplete && news && t != nil && t.Loss == nil {
		t.Loss = &pb.LossWindow{Log: pb.LogName(s.Origin, c.Shard.ID), AfterOffset: s.First - 1}
		rc.losses.noteReseedLoss(c, t.Loss)
	}
	// The ledger has changed by no entry of this log. Without a salvage entry, neither disks from before nor a
	// fork offset below this point would show that the regions differ.
	if news {
		a.SalvagedAt = rc.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_SALVAGE})
	}
	rc.resolver.actOn(c, &filed)
	if c.Allows(release.SalvageRenewsPurge) && slices.ContainsFunc(s.Entries, c.mayBeOfDeletedTenant) {
		c.Restated = true
		rc.logs.purgeLogsLater(c) // The Raft log has all of them now, even those that the shard knew and did not file.
	}
	return Result{}
}

func (c *Change) mayBeOfDeletedTenant(e *shardpb.Entry) bool {
	return c.State.HasDeletions && len(e.Ops) > 0 && c.HasCondemned(e.Tenant)
}

// giveUpUnreadable keeps the dictionaries of a salvage, and counts a write as lost if neither region has the one that
// it needs. Its replicas still search their files for it before they give those up (salvage/unindexed.go).
func (c *Change) giveUpUnreadable(s *shardpb.Salvage) {
	for i, e := range s.Entries {
		kept := c.keepCarried(e)
		if !kept && NeedsDictionary(e.Ops) || c.canNeverRead(e.Tenant, e.Ops) {
			s.Entries[i], s.Incomplete = &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART}, true
			Stamp(s.Entries[i], keyspace.Stamped(s.Origin, s.First+uint64(i), e))
		}
	}
}

// keepSalvaged adds a salvaged entry to the inbox, which it continues. The snapshot takes it back to
// its region, whose readers find it there flagged, and not another entry at its offset.
func (rc *recovery) keepSalvaged(c *Change, e *shardpb.Entry) {
	head := c.ShardState.Inbox.Head()
	if e.Term >= c.ShardState.Term {
		e.Term = head.Term // it is of a rejoin that came too late, and must not close the fork
	}
	if e.Incarnation == head.Incarnation && e.Term == head.Term {
		e.Incarnation, e.Term, e.TokenKey = 0, 0, nil // it begins no span
	}
	rc.logs.extend(c, c.Here.Other(), e, codec.Encode(e))
}

// abandonReseed lets the shard go on with what it had before the re-seed. It returns what is given up.
func (rc *recovery) abandonReseed(c *Change, incarnation uint64) *pb.LossWindow {
	rc.banks.dropStaged(c)
	a, other := c.ShardState, c.Here.Other()
	a.Incarnation, a.ForkOffset = incarnation, a.Inbox.End
	return &pb.LossWindow{Log: pb.LogName(other, c.Shard.ID), AfterOffset: a.Inbox.End, FromUnixMs: rc.logs.lastWritten(c, other), ToUnixMs: c.unixMs}
}

func (c *Change) takeover(term uint64) *cache.TakeoverRecord {
	if i := slices.IndexFunc(c.State.Takeovers, func(t *cache.TakeoverRecord) bool { return t.Term == term }); i >= 0 {
		return c.State.Takeovers[i]
	}
	return nil
}

// recordLoss keeps the loss window of an entry that opens a term.
func (l *ledgerWriter) recordLoss(c *Change, e *shardpb.Entry) {
	if t := c.takeover(e.Term); t != nil && e.Loss != nil {
		t.Loss, c.Restated = &pb.LossWindow{}, true
		c.Check(t.Loss.UnmarshalVT(codec.Encode(e.Loss)))
	}
}
