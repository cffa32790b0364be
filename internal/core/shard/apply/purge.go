package apply

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each region lists the names under which it has something to delete (deletions.go), and its leader takes each through
// these steps. Only the tenant's owner takes the first three, and the other region sees them in its inbox.
//
//  1. Delete the tenant, if it is condemned.
//  2. Wait until both regions have that, and sweep the ledger (ledger_sweep.go).
//  3. Purge the tenant, and wait until both regions have that.
//  4. Have the audit trail count the open writes that were erased.
//  5. Free the name, and have the logs and then the files purged (purge_logs.go).

const (
	StageSweep     = shardpb.Purge_STAGE_SWEEP
	stageCondemned = shardpb.Purge_STAGE_CONDEMNED
	stageDeleted   = shardpb.Purge_STAGE_DELETED
)

func FindPurge(state *shardpb.State, name string) *shardpb.Purge {
	for _, p := range state.Purges {
		if p.Tenant == name {
			return p
		}
	}
	return nil
}

// purgeOf returns a name's, to be changed. It begins one if need be.
func (c *Change) purgeOf(name string) *shardpb.Purge {
	c.Restated = true
	p := FindPurge(c.State, name)
	if p == nil {
		p = &shardpb.Purge{Tenant: strings.Clone(name)}
		c.State.Purges = append(c.State.Purges, p)
	}
	return p
}

// advancePurge follows a deletion's entry or a purge's.
func (c *Change) advancePurge(name string, to shardpb.Purge_Stage, origin pb.Region, offset uint64) {
	p := c.purgeOf(name)
	p.Stage, p.Removes = to, true
	if origin == c.Here {
		p.Awaits = offset
	}
}

// sweepAgain must follow whatever may doom an item under a name.
func (c *Change) sweepAgain(name string) {
	if c.State.HasDeletions && c.HasCondemned(name) {
		p := c.purgeOf(name)
		p.Only = nil
		restartSweep(p)
	}
}

func restartSweep(p *shardpb.Purge) {
	p.From, p.Swept = nil, false
	p.KeptDictionaries = nil
	p.KeepsAllDictionaries = false
}

// MayStep reports whether a purge can go on, given how far the other region has the outbox.
func MayStep(state *shardpb.State, p *shardpb.Purge, owned bool, delivered uint64) bool {
	if !state.ShardState.Writable() || p.Stage != StageSweep && !owned {
		return false
	}
	return p.Stage == stageCondemned || state.ShardState.LedgerComplete() && delivered >= p.Awaits
}

// purgeStep refuses a step that can do nothing, so that the leader does not ask again at once.
func (ap *Applier) purgeStep(c *Change, step *shardpb.PurgeStep) Result {
	if c.holes != nil { // It would take the items that lie in holes for erased.
		c.stopReplay(c.ShardState.Outbox.End)
		return Result{}
	}
	p, t := FindPurge(c.State, step.Tenant), c.current(step.Tenant)
	stepped := p != nil && MayStep(c.State, p, t.Owner == c.Here, KnownDelivered(c.State))
	switch {
	case !stepped:
	case p.Stage == stageCondemned:
		stepped = ap.outbox.deleteIfCondemned(c, p.Tenant)
	default:
		c.Restated = true
		p.UnauditedWrites -= min(p.UnauditedWrites, step.AuditedWrites)
		ap.sweepAndPurge(c, p, RoomOf(step.Step))
	}
	if !stepped {
		return Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the purge must wait"))
	}
	return Result{}
}

func (ap *Applier) sweepAndPurge(c *Change, p *shardpb.Purge, room Page) {
	if !p.Swept {
		ap.Resolver.sweep(c, p, room)
	}
	switch {
	case !p.Swept || c.Err != nil:
	case p.Stage == stageDeleted:
		ap.outbox.appendPurge(c, p)
	case p.UnauditedWrites == 0:
		ap.logs.endPurge(c, p)
	}
}

func (l *logStore) endPurge(c *Change, p *shardpb.Purge) {
	c.State.Purges = slices.DeleteFunc(c.State.Purges, func(other *shardpb.Purge) bool { return other == p })
	if !p.Removes {
		return
	}
	// A tenant whose creation was undone has had no purge's entry.
	if !c.current(p.Tenant).Exists() && !p.KeepsAllDictionaries {
		c.dropDictionaries(p.Tenant, p.KeptDictionaries)
	}
	if !c.current(p.Tenant).Exists() {
		c.noteLeftover(p)
	}
	l.purgeLogsLater(c)
}

// adoptPurges is for the end of a re-seed. The keys that it has replaced may have had any deleted tenant.
func (l *logStore) adoptPurges(c *Change, survivor *shardpb.State) {
	state := c.State
	state.HasDeletions, state.Purges = survivor.HasDeletions, survivor.Purges
	state.LogPurges, state.LogsPurged = nil, nil
	state.Blanking, state.Blanked = nil, nil
	c.adoptLeftovers(survivor)
	for _, p := range state.Purges {
		p.Awaits = 0
	}
	if state.HasDeletions {
		l.purgeLogsLater(c)
	}
}

// Dictionaries are stored under a name, and do not say whose they are. A purge keeps them all if another tenant's write
// under the name cannot be read. They go once that is found or erased, unless the name has a new tenant by then, and
// otherwise with that one. Until then no deletion under the name says that it is purged.

// LeftoverOf returns nil if the name has had none.
func LeftoverOf(state *shardpb.State, name string) *shardpb.Leftover {
	for _, l := range state.Leftovers {
		if l.Tenant == name {
			return l
		}
	}
	return nil
}

// noteLeftover is for the end of a purge under a name that has no tenant.
func (c *Change) noteLeftover(p *shardpb.Purge) {
	l := LeftoverOf(c.State, p.Tenant)
	switch {
	case p.KeepsAllDictionaries && l == nil:
		c.State.Leftovers = append(c.State.Leftovers, &shardpb.Leftover{Tenant: strings.Clone(p.Tenant)})
	case p.KeepsAllDictionaries:
		l.Dropped = nil
	case l != nil && l.Dropped == nil:
		l.Dropped = c.logEnds()
	}
}

// adoptLeftovers is for the end of a re-seed, which calls for a purge of its own.
func (c *Change) adoptLeftovers(survivor *shardpb.State) {
	c.State.Leftovers = survivor.Leftovers
	for _, l := range c.State.Leftovers {
		if l.Dropped != nil {
			l.Dropped = c.logEnds()
		}
	}
}
