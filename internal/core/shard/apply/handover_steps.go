package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A takeover and an epoch bump concern every tenant, but stop a shard for no longer than one step takes. Their first
// entry decides them, and lets every tenant be written. The tenants' own handovers follow in steps, in the order of their
// names, when the node has capacity to spare. A tenant that is needed sooner gets its handover just before the command
// that needs it. So each command finds its tenants as if one entry had handed them all over.

// StepTenants is how many tenants a step of a failback hands over. Each such step waits for the other region.
const StepTenants = 1024

// SmallStepsInOne divides that for the steps of a takeover or an epoch bump, which wait for nobody.
const SmallStepsInOne = 8

// smallStep returns zero if there is no limit.
func (c *Change) smallStep() int { return (c.stepTenants + SmallStepsInOne - 1) / SmallStepsInOne }

func HandoversPending(state *shardpb.State) bool {
	return Claiming(state.ShardState) || state.RaiseFrom != nil && state.ShardState.Writable()
}

// step goes through at most so many tenants. Claims come first, since only a tenant's owner raises it.
func (w *handoverWriter) step(c *Change, limit int) {
	switch {
	case Claiming(c.ShardState):
		from := c.lastTakeover().ClaimFrom
		tenants, next := c.tenantsFrom(*from, limit)
		w.claim(c, tenants, &shardpb.Claims{From: from, Next: next})
	case HandoversPending(c.State):
		w.raise(c, c.nextToRaise(limit))
	}
}

// prepareFor makes the pending handovers that a command may depend on. Unless it is listed here, that is all of them.
func (w *handoverWriter) prepareFor(c *Change, command *shardpb.Command) {
	if !HandoversPending(c.State) {
		return
	}
	switch body := command.Body.(type) {
	case *shardpb.Command_Commit:
		w.prepare(c, body.Commit.Tenant)
	case *shardpb.Command_WithheldCommit:
		w.prepare(c, body.WithheldCommit)
	case *shardpb.Command_SetQuota:
		w.prepare(c, body.SetQuota.GetRequest().GetTenant())
	case *shardpb.Command_SetIndex:
		w.prepare(c, body.SetIndex.Tenant)
	case *shardpb.Command_Create:
		w.prepare(c, body.Create.Tenant)
	case *shardpb.Command_Condemn:
		w.prepare(c, body.Condemn.GetTenant())
	case *shardpb.Command_PurgeStep:
		w.prepare(c, body.PurgeStep.GetTenant())
	case *shardpb.Command_Move:
		for _, tenant := range body.Move.Tenants {
			w.prepare(c, tenant)
		}
	case *shardpb.Command_Batch:
		// Stranded writes are judged by the watches. This also keeps the fork open until the last claim.
		for Claiming(c.ShardState) && c.Err == nil {
			w.step(c, StepTenants)
		}
	case *shardpb.Command_HandoverStep, *shardpb.Command_IndexStep, *shardpb.Command_Expire,
		*shardpb.Command_Tick, *shardpb.Command_NoteDelivery,
		*shardpb.Command_TenantDictionary, *shardpb.Command_Losses, *shardpb.Command_ClearLosses,
		*shardpb.Command_Takeover, *shardpb.Command_Reconcile, *shardpb.Command_PeerRestart,
		*shardpb.Command_EpochBumps, *shardpb.Command_BumpedIncarnation, *shardpb.Command_DisksCurrentAt:
	default:
		for HandoversPending(c.State) && c.Err == nil {
			w.step(c, StepTenants)
		}
	}
}

// prepare makes the pending handovers of a tenant, or of the uncreated tenants if it is one of those.
func (w *handoverWriter) prepare(c *Change, tenant string) {
	if !c.current(tenant).Exists() {
		tenant = keyspace.Uncreated
	}
	if Claiming(c.ShardState) && tenant >= *c.lastTakeover().ClaimFrom {
		w.claim(c, c.rowsOf(tenant), &shardpb.Claims{})
	}
	if c.State.RaiseFrom != nil {
		w.raise(c, c.rowsOf(tenant))
	}
}
