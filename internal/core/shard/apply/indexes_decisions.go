package apply

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A survivor answers a request about an index without the other region. An operator may then let that region take over
// in turn, which strands an entry that was acknowledged.
//
// So each such request leaves a decision for each name, even if it changed nothing. Both regions keep a decision
// whether its entry is in force or stranded, and in whichever order they meet the entries. Nothing more is done until
// the ledger is complete, and with it the decisions. The tenant's owner then settles each name, in one entry that makes
// the last decision hold and removes them all. If that entry is stranded, the decisions are back, and the next owner
// settles them.
//
// Decisions for a tenant whose creation is stranded too wait for as long as that item is open.

const (
	// mostDecisionsJudged bounds those of one name that are read together. A retry of an older one passes for a request.
	mostDecisionsJudged = 64
	// mostSettledInAStep counts entries.
	mostSettledInAStep = 16
)

// decide keeps what a client has asked, if it asked a lone survivor.
func (p *indexPlan) decide(x *pb.NamedIndex) {
	if a := p.c.ShardState; p.alone {
		p.Decided = append(p.Decided, &shardpb.IndexDecision{
			Tenant: &shardpb.Identity{FirstHome: p.identity.FirstHome, Creation: p.identity.Creation},
			Name:   x.Name, Definition: x.Definition, Key: p.Key,
			Term: a.Term, Offset: a.Outbox.End + 1, Incarnation: a.Incarnation,
		})
	}
}

func identityIn(d *shardpb.IndexDecision) keyspace.Identity {
	return keyspace.Identity{FirstHome: d.Tenant.GetFirstHome(), Creation: d.Tenant.GetCreation()}
}

// decisionsFor begins the keys of the decisions for one tenant of a name.
func (c *Change) decisionsFor(tenant string, identity keyspace.Identity) []byte {
	key := append(c.Named(schema.IndexDecisions, tenant), 0, byte(identity.FirstHome))
	return binary.BigEndian.AppendUint64(key, identity.Creation)
}

// decisionsOn begins the keys of all the decisions on the same index as this one.
func (c *Change) decisionsOn(tenant string, d *shardpb.IndexDecision) []byte {
	return append(append(c.decisionsFor(tenant, identityIn(d)), d.Name...), 0)
}

func (c *Change) replaceIndexDecisions(tenant string, removed, added []*shardpb.IndexDecision) {
	keyOf := func(d *shardpb.IndexDecision) []byte {
		key := c.decisionsOn(tenant, d)
		for _, n := range []uint64{d.Term, d.Offset, d.Incarnation} {
			key = binary.BigEndian.AppendUint64(key, n)
		}
		return key
	}
	for _, d := range removed {
		c.delete(keyOf(d))
	}
	for _, d := range added {
		c.store(keyOf(d), d)
		c.State.HadIndexDecisions = true
		c.resumeSettling(tenant)
	}
}

// resumeSettling has the leader look for decisions to settle, from a tenant on.
func (c *Change) resumeSettling(tenant string) {
	c.lowerCursor(&c.State.SettleFrom, tenant)
}

// reviewIndexDecisions follows whatever may let this region settle a name's decisions: it has got the tenant, or closed
// a stranded creation. The uncreated tenants stand for every name.
func (c *Change) reviewIndexDecisions(name string) {
	if !c.State.HadIndexDecisions {
		return
	}
	first, found := c.firstTenantIn(schema.IndexDecisions, name)
	if found && (first == name || name == keyspace.Uncreated) {
		c.resumeSettling(first)
	}
}

// awaitsSettling reports whether a request must wait, since it would be judged by indexes that are about to change. It
// takes the idempotency record of the request's first attempt, or nil.
func (c *Change) awaitsSettling(tenant string, first *keyspace.IdempotencyRecord) bool {
	if !c.State.HadIndexDecisions {
		return false
	}
	start := c.decisionsFor(tenant, c.current(tenant).Identity())
	switch {
	case c.firstDecisions(start, keyspace.Past(start)) == nil:
		return false
	case !c.ShardState.ForkOpen():
		return true
	case first == nil:
		return false
	}
	strandedBy, _ := c.ShardState.Log(first.Origin).StrandedBy(first.Offset)
	return strandedBy != 0
}

// firstDecisions returns those on the first index in a range of keys, oldest first. It returns one more than are judged
// together, if there are so many.
func (c *Change) firstDecisions(start, end []byte) (decisions []*shardpb.IndexDecision) {
	c.Scan(start, end, func(_, value []byte) bool {
		d := &shardpb.IndexDecision{}
		c.Check(d.UnmarshalVT(value))
		if len(decisions) > 0 && (d.Name != decisions[0].Name || identityIn(d) != identityIn(decisions[0])) {
			return false
		}
		decisions = append(decisions, d)
		return c.Err == nil && len(decisions) <= mostDecisionsJudged
	})
	return decisions
}

// settleStep settles some of the decisions that are this region's to settle.
func (w *indexWriter) settleStep(c *Change, step *shardpb.IndexStep) {
	if !c.ShardState.LedgerComplete() {
		return
	}
	left := mostSettledInAStep
	for passed := 0; c.State.SettleFrom != nil && left > 0 && passed < mostTenantsPassed; {
		tenant, found := c.firstTenantIn(schema.IndexDecisions, *c.State.SettleFrom)
		c.Restated = true
		switch {
		case !found:
			c.State.SettleFrom = nil
		case c.authority(tenant).Owner == c.Here && w.settleOne(c, tenant, c.current(tenant).Identity(), step):
			left--
		default:
			c.State.SettleFrom = new(tenant + "\x01")
			passed++
		}
	}
}

// settleCreated settles at once the decisions for a stranded creation that has just been made again, so that the writes
// which follow it meet its indexes. If it was forced, they are for the tenant that has the name.
func (w *indexWriter) settleCreated(c *Change, tenant string, created keyspace.Identity) {
	for c.State.HadIndexDecisions && c.ShardState.LedgerComplete() && w.settleOne(c, tenant, created, nil) {
	}
}

// settleOne settles one name, and reports whether it found one. The decisions for the tenant itself and for one other
// identity take effect. The rest are dropped, unless their tenant may yet be created again.
//
// A definition that finds no room comes last, since a drop may make some.
func (w *indexWriter) settleOne(c *Change, tenant string, also keyspace.Identity, step *shardpb.IndexStep) bool {
	t := c.current(tenant)
	var crowded *indexPlan
	start, end := c.OfTenant(schema.IndexDecisions, tenant)
	for c.Err == nil {
		decisions := c.firstDecisions(start, end)
		if decisions == nil {
			break
		}
		p, identity := c.planIndexes(tenant), identityIn(decisions[0])
		p.Settled = decisions
		isForTenant := t.Live() && (identity == t.Identity() || identity == also)
		switch {
		case !isForTenant && c.mayBeCreatedAgain(tenant, identity):
			start = keyspace.Past(c.decisionsFor(tenant, identity))
			continue
		case len(decisions) > mostDecisionsJudged:
			p.Settled = decisions[:mostDecisionsJudged/2]
		case isForTenant && !p.obey(lastDecision(decisions)):
			crowded = p
			start = keyspace.Past(c.decisionsOn(tenant, decisions[0]))
			continue
		}
		w.appendPlan(c, p, step)
		c.awaitDelivery(tenant, c.ShardState.Outbox.End) // Until then a read calls its index `building`.
		return true
	}
	if crowded != nil && c.Err == nil {
		w.appendPlan(c, crowded, step)
		return true
	}
	return false
}

func (c *Change) mayBeCreatedAgain(tenant string, identity keyspace.Identity) bool {
	return slices.ContainsFunc(c.WatchOf(tenant).Creations, func(name []byte) bool {
		item := &shardpb.Item{}
		return !c.Load(c.Item(name), item) || item.State == ledger.Open && keyspace.IdentityOf(item.Write) == identity
	})
}

// lastDecision passes over a retry that a later survivor took for a new request, since it lacked the first attempt.
func lastDecision(decisions []*shardpb.IndexDecision) *shardpb.IndexDecision {
	for _, d := range slices.Backward(decisions[1:]) {
		isFirstAttempt := func(other *shardpb.IndexDecision) bool { return other.Key == d.Key && other.Term < d.Term }
		if d.Key == 0 || !slices.ContainsFunc(decisions, isFirstAttempt) {
			return d
		}
	}
	return decisions[0]
}

// obey plans what makes a decision hold, unless a client has asked otherwise in a later term. It reports false if the
// tenant has no room for the index. That is then defined as failed, so that it is not lost without a word.
func (p *indexPlan) obey(d *shardpb.IndexDecision) (fits bool) {
	held := keyspace.IndexNamed(p.all, d.Name)
	same := held != nil && d.Definition != nil && index.Same(held.Definition, d.Definition)
	if same || p.c.lastAskedIn(p.tenant, d.Name, held) > d.Term {
		return true
	}
	if held != nil {
		p.drop(held)
	}
	if d.Definition == nil {
		return true
	}
	isIdle := func(x *shardpb.Index) bool { return x.Name == "" || x.Failure != "" }
	fits = len(slices.DeleteFunc(slices.Clone(p.all), isIdle)) < limits.Indexes
	p.askedIn = d.Term
	x := p.define(d.Name, d.Definition)
	if !fits {
		x.BuildFrom = nil
		x.Failure = fmt.Sprintf("the two regions defined more than %d indexes between them; "+
			"delete this one and another, and then define it again", limits.Indexes)
	}
	return fits
}
