package shard

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each region lists the names under which it has something to delete (deletions.go), and its leader takes each through
// these steps. Only the tenant's owner takes the first three, and the other region sees them in its inbox.
//
//  1. Delete the tenant, if it is condemned.
//  2. Wait until both regions have that, and sweep the ledger (sweep.go).
//  3. Purge the tenant, and wait until both regions have that.
//  4. Have the audit trail count the open writes that were erased.
//  5. Free the name, and have the logs and then the files purged (purge_logs.go).

const (
	stageSweep     = shardpb.Purge_STAGE_SWEEP
	stageCondemned = shardpb.Purge_STAGE_CONDEMNED
	stageDeleted   = shardpb.Purge_STAGE_DELETED
)

func findPurge(state *shardpb.State, name string) *shardpb.Purge {
	for _, p := range state.Purges {
		if p.Tenant == name {
			return p
		}
	}
	return nil
}

// purgeOf returns a name's, to be changed. It begins one if need be.
func (c *change) purgeOf(name string) *shardpb.Purge {
	c.restated = true
	p := findPurge(c.state, name)
	if p == nil {
		p = &shardpb.Purge{Tenant: strings.Clone(name)}
		c.state.Purges = append(c.state.Purges, p)
	}
	return p
}

// mayConcern reports whether a purge, which may be nil, can have something of a tenant's left to delete.
func mayConcern(p *shardpb.Purge, tenant keyspace.Identity) bool {
	isTenant := func(of *shardpb.Identity) bool {
		return tenant == keyspace.Identity{FirstHome: of.FirstHome, Creation: of.Creation}
	}
	return p != nil && (len(p.Only) == 0 || slices.ContainsFunc(p.Only, isTenant))
}

// advancePurge follows a deletion's entry or a purge's.
func (c *change) advancePurge(name string, to shardpb.Purge_Stage, origin pb.Region, offset uint64) {
	p := c.purgeOf(name)
	p.Stage, p.Removes = to, true
	if origin == c.here {
		p.Awaits = offset
	}
}

// sweepAgain must follow whatever may doom an item under a name.
func (c *change) sweepAgain(name string) {
	if c.state.HasDeletions && c.hasCondemned(name) {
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

// mayStep reports whether a purge can go on, given how far the other region has the outbox.
func mayStep(state *shardpb.State, p *shardpb.Purge, owned bool, delivered uint64) bool {
	if !state.ShardState.Writable() || p.Stage != stageSweep && !owned {
		return false
	}
	return p.Stage == stageCondemned || state.ShardState.LedgerComplete() && delivered >= p.Awaits
}

// DuePurges returns those that can take a step. They must not be changed or kept.
func (s *Shard) DuePurges(delivered uint64) (due []*shardpb.Purge) {
	for _, p := range s.state.Purges {
		_, t := s.tenants.Load().cached(p.Tenant)
		mayOwn := t == nil || s.behind.Load().trueOwner(t.Owner) == s.region // The step caches the row.
		if mayStep(s.state, p, mayOwn, delivered) {
			due = append(due, p)
		}
	}
	return due
}

// Unaudited returns the count that the audit trail must have before a purge's next step, or zero.
func Unaudited(p *shardpb.Purge) uint64 {
	if p.Stage != stageSweep || !p.Swept {
		return 0
	}
	return p.UnauditedWrites
}

// PurgeStep returns the command for a purge's next step. Like UndoStep, it goes through at most so many items.
func PurgeStep(p *shardpb.Purge, items uint32, audited uint64) *shardpb.Command {
	step := &shardpb.PurgeStep{Tenant: p.Tenant, Step: &shardpb.Step{Entries: items}, AuditedWrites: audited}
	if len(p.From) > 0 {
		step.Step = newStep(items)
	}
	return &shardpb.Command{Body: &shardpb.Command_PurgeStep{PurgeStep: step}}
}

// purgeStep refuses a step that can do nothing, so that the leader does not ask again at once.
func (ap *applier) purgeStep(c *change, step *shardpb.PurgeStep) Result {
	if c.holes != nil { // It would take the items that lie in holes for erased.
		c.stopReplay(c.shardState.Outbox.End)
		return Result{}
	}
	p, t := findPurge(c.state, step.Tenant), c.current(step.Tenant)
	stepped := p != nil && mayStep(c.state, p, t.Owner == c.here, knownDelivered(c.state))
	switch {
	case !stepped:
	case p.Stage == stageCondemned:
		stepped = ap.outbox.deleteIfCondemned(c, p.Tenant)
	default:
		c.restated = true
		p.UnauditedWrites -= min(p.UnauditedWrites, step.AuditedWrites)
		ap.sweepAndPurge(c, p, roomOf(step.Step))
	}
	if !stepped {
		return refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the purge must wait"))
	}
	return Result{}
}

func (ap *applier) sweepAndPurge(c *change, p *shardpb.Purge, room page) {
	if !p.Swept {
		ap.resolver.sweep(c, p, room)
	}
	switch {
	case !p.Swept || c.Err != nil:
	case p.Stage == stageDeleted:
		ap.outbox.appendPurge(c, p)
	case p.UnauditedWrites == 0:
		ap.logs.endPurge(c, p)
	}
}

func (l *logStore) endPurge(c *change, p *shardpb.Purge) {
	c.state.Purges = slices.DeleteFunc(c.state.Purges, func(other *shardpb.Purge) bool { return other == p })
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
func (l *logStore) adoptPurges(c *change, survivor *shardpb.State) {
	state := c.state
	state.HasDeletions, state.Purges = survivor.HasDeletions, survivor.Purges
	state.LogPurges, state.LogsPurged = nil, nil
	c.adoptLeftovers(survivor)
	for _, p := range state.Purges {
		p.Awaits = 0
	}
	if state.HasDeletions {
		l.purgeLogsLater(c)
	}
}
