package salvage

import (
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Audit goes through old keys for the writes that a group lacks.
type Audit struct {
	ledger.Reader
	kinds      Kinds
	own, group *ownership.ShardState
	decompress func(*shardpb.Item)
	yield      func(order uint64, write []byte)
	// orders has the place in the Raft log of each entry of the outbox since the checkpoint. resolvedAt has those that
	// closed items, by their names.
	orders     map[ledger.EntryPlace]uint64
	resolvedAt map[string]ledger.EntryPlace
	// unreadable has the places that the group lacks, and whose entries are damaged here.
	unreadable map[ownership.Position]bool
	old        replica.OldKeys
	// found has the writes whose entries were found without the index, and foundRequests has their requests.
	found         map[foundWrite]bool
	foundRequests map[uint64]bool
	// survey is nil until it is needed. opless has, by their names, the large items whose operations the index does not
	// lead to.
	survey *survey
	opless map[string]*shardpb.Item
	// owedDictionaries are those that the entries which the group lacks carry.
	owedDictionaries map[keyspace.DictionaryName][]byte
	// unapplied says that the commands since the checkpoint have made no entries.
	unapplied bool
	// requests is nil until a record needs it.
	requests RequestsByPlace
	// created has the creations that are known from a log.
	created map[Creation]bool
	// deletedAt has the records whose deletes are known from a log, each with its last offset. deleted has their names,
	// in order.
	deletedAt map[loggedRecord]uint64
	deleted   []string
	// stateless says that the logs are described by a summary, which may be of a later state than the keys.
	// endUnknown says that a destroyed page may hide their last entries.
	stateless, endUnknown bool
	// unnamed says that the keys were reassembled without their state, so that only the summary names their entries.
	unnamed bool
	summary *ownership.ShardState
	// partial says that some write may have been missed, and failure that trying again may find it.
	partial bool
	failure error
}

// NewAudit prepares one audit, which OfApplied, OfCheckpoint or OfLive then makes. The group's logs say what need not
// be set aside. Each item is yielded encoded, with the place in the Raft log of the command that made it, or zero.
func NewAudit(
	from keyspace.Source, kinds Kinds, old replica.OldKeys, group *ownership.ShardState, yield func(order uint64, item []byte),
) *Audit {
	return &Audit{
		Reader: ledger.Reader{Source: from}, kinds: kinds, old: old, group: group, yield: yield,
		unreadable:       map[ownership.Position]bool{},
		found:            map[foundWrite]bool{},
		foundRequests:    map[uint64]bool{},
		orders:           map[ledger.EntryPlace]uint64{},
		resolvedAt:       map[string]ledger.EntryPlace{},
		created:          map[Creation]bool{},
		opless:           map[string]*shardpb.Item{},
		deletedAt:        map[loggedRecord]uint64{},
		owedDictionaries: map[keyspace.DictionaryName][]byte{},
	}
}

// OfApplied audits keys whose commands since the checkpoint have been applied to their batch, and gave this state.
// It is not whole if some write may have been missed, and an error says that trying again may find that.
func (a *Audit) OfApplied(state *shardpb.State, summary *ownership.ShardState) (whole bool, _ error) {
	a.From, a.Keys = a.old.Batch, keyspace.BankOf(a.Prefix, state)
	a.own, a.summary = state.ShardState, summary
	a.unnamed = state.Replay.GetStateLost()
	a.auditAll()
	return !a.partial, a.failure
}

// OfCheckpoint audits keys to which those commands could not be applied. That is never whole.
func (a *Audit) OfCheckpoint(summary *ownership.ShardState) error {
	a.summary = summary
	a.partial, a.unapplied = true, true
	clear(a.orders)
	a.openCheckpoint()
	a.own.Damaged = a.own.Damaged || a.old.Reassembled
	a.auditAll()
	return a.failure
}

// OfLive audits the keys of a running replica, given its logs.
func (a *Audit) OfLive(own *ownership.ShardState) error {
	a.own = own
	a.auditAll()
	return a.failure
}

func (a *Audit) auditAll() {
	old := a.old
	a.decompress = a.Decompressor(a.findDictionary)
	if logsAreEmpty(a.group) && !logsAreEmpty(a.own) {
		a.SetAside(a.withLogs(&shardpb.Entry{})) // see unlistedLosses
	}
	trimmed := false
	for _, origin := range []pb.Region{pb.East, pb.West} {
		a.auditLog(origin)
		trimmed = trimmed || a.firstOwed(origin) <= a.own.Log(origin).Trimmed
	}
	if old.Diverged {
		a.auditDiverged()
	}
	lacksEntries := trimmed || len(a.unreadable) > 0 || a.endUnknown
	if lacksEntries {
		a.auditHiddenEntries()
		a.scanPastDamage(schema.Tenants, func(key, value []byte) {
			a.setAsideTenant(string(a.Rest(key)), keyspace.ParseRow(value))
		})
		a.scanPastDamage(schema.Records, a.recordAuditor(func(_ []byte, item *shardpb.Item) { a.setAsideWrite(item, nil) }))
	}
	if trimmed {
		a.auditCommands(old.Proposals)
	}
	if a.unapplied {
		a.auditCompressedCommands(old.Proposals)
	}
	a.scanPastDamage(schema.Ledger, func(_, value []byte) { a.auditItem(value, false) })
	a.scanPastDamage(schema.Deferred, a.auditDeferred)
	if lacksEntries {
		a.scanPastDamage(schema.Settings, a.auditSetting)
		a.scanPastDamage(schema.Condemned, a.auditCondemned)
	}
	if lacksEntries && a.own.Damaged { // A record that reassembled keys lack may have been deleted, or have lain in a hole.
		old.KeepFiles()
	}
	a.auditHiddenValues(lacksEntries)
	if lacksEntries {
		a.auditKeys()
	}
}
