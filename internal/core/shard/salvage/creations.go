package salvage

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Creation tells the creations of one name apart. A tenant that was undone and made again has two.
type Creation struct {
	tenant string
	keyspace.Identity
	Epoch uint64
}

func CreationOf(h *shardpb.Handover) Creation {
	return Creation{h.Tenant, keyspace.Identity{FirstHome: h.Home, Creation: h.Creation}, h.Epoch}
}

// setAsideTenant leaves out one whose entry was read, since an election may have overruled that.
func (a *Audit) setAsideTenant(name string, t *keyspace.Row) {
	h := &shardpb.Handover{
		ReplayedEpoch: t.ReplayedEpoch,

		Tenant: name, Home: t.FirstHome, Epoch: t.FirstEpoch, Creation: t.Creation, ImportedEpochs: t.ImportedEpochs,
	}
	if name != keyspace.Uncreated && t.Exists() && !a.created[CreationOf(h)] {
		a.SetAside(a.withLogs(&shardpb.Entry{
			Kind: shardpb.Kind_KIND_CREATION, Tenant: name, EpochBumps: t.FirstEpochBumps, Handovers: []*shardpb.Handover{h},
		}))
	}
}

// NoteCreation is for one that is known from a log, so that its row need not tell of it.
func (a *Audit) NoteCreation(h *shardpb.Handover) { a.created[CreationOf(h)] = true }
