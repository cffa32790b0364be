package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each kind of entry is one type in one file, kind_NAME.go. To add a kind, give it a number in shard.proto, a type, and
// a line in kinds below. The compiler then asks for each part, and TestEveryKindIsRetractedWithoutATrace for a story.
// No part has a default, on purpose: one that does nothing is written out, so that somebody has decided that.
//
// Any entry may also carry handovers, resolutions, settings, changes of indexes and a quota's key. Those are enacted
// and retracted for all kinds alike (entry.go). A command is judged, and becomes an entry or not, in the part that
// applier.execute names.

// kind is all that may happen to an entry.
type kind interface {
	// check says what is wrong with an entry from the other region, whatever the state of the shard.
	check(e *shardpb.Entry) error
	// misfit says why such an entry cannot take effect next.
	misfit(c *Change, origin pb.Region, e *shardpb.Entry) error

	// enact gives an entry its effect, in the region that wrote it and in the other.
	enact(c *Change, l *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry)
	// retract is its inverse, for the newest entry of the outbox that is in force. It restores every shared table,
	// unless strand has the same effect as enact.
	retract(c *Change, l *ledgerWriter, e *shardpb.Entry)
	// strand keeps what must outlive a takeover. The deposed region meets the entries newest first, each once it is
	// retracted, and the survivor oldest first. They must end with the same.
	strand(c *Change, l *ledgerWriter, in *ownership.Stranding, origin pb.Region, e *shardpb.Entry)

	// answer notes what this region must do about an entry of the other's that has taken effect here.
	answer(c *Change, l *ledgerWriter, f *filing, e *shardpb.Entry)
	// answerStranded does the same for one that was stranded.
	answerStranded(c *Change, l *ledgerWriter, f *filing, p ownership.Position, e *shardpb.Entry)

	// recover sets aside what would be lost with an entry that only a stale or damaged replica has (package salvage).
	// One that was found without the index may be of a branch that the replica had left (salvage/unindexed.go).
	recover(a *salvage.Audit, p ownership.Position, e *shardpb.Entry, found bool)

	// item returns nil unless a stranded or lost entry goes to the ledger, for an operator to decide on.
	item() itemKind
	// setting returns nil unless such an entry is made again unasked (settings.go, settings_lost.go).
	setting() settingKind
}

// itemKind is what the ledger needs of a kind whose entries it keeps. It also has itemRules, by which they are judged.
type itemKind interface {
	// name gives an entry the tenant and the epoch that its item is named for.
	name(e *shardpb.Entry)
	// index has a new item's tenant watched, and lets the item be found by whatever repeats it.
	index(c *Change, l *ledgerWriter, name []byte, item *shardpb.Item)
	// replay makes an item again, or refuses. The verdict is judgeRetry's alone if the replay is forced.
	replay(c *Change, rs *resolver, item *shardpb.Item, v rules.Verdict, r *shardpb.Resolve) *pb.Error
}

// settingKind is what it takes to make an operator's decision again.
type settingKind interface {
	// tenantsOf returns the tenants for which a stranded entry is to be made again.
	tenantsOf(e *shardpb.Entry) []string
	// restore does that, wherever nothing has replaced it. The entry has its term.
	restore(c *Change, rs *resolver, stranded *shardpb.Entry)
	// spellOut puts what a decision chose into an entry that has its tenant, to be set aside.
	spellOut(e *shardpb.Entry, d *shardpb.Decision)
	// again returns an entry that chooses the same for the tenant as it is now.
	again(spelledOut *shardpb.Entry, t *keyspace.Row) *shardpb.Entry
}

var Kinds = [...]kind{
	shardpb.Kind_KIND_WRITE:      writeKind{},
	shardpb.Kind_KIND_CREATION:   creationKind{},
	shardpb.Kind_KIND_MOVE:       moveKind{},
	shardpb.Kind_KIND_TAKEOVER:   takeoverKind{},
	shardpb.Kind_KIND_RAISE:      raiseKind{},
	shardpb.Kind_KIND_RESOLUTION: resolutionKind{},
	shardpb.Kind_KIND_REJOIN:     rejoinKind{},
	shardpb.Kind_KIND_RESTART:    restartKind{},
	shardpb.Kind_KIND_SALVAGE:    salvageKind{},
	shardpb.Kind_KIND_QUOTA:      quotaKind{},
	shardpb.Kind_KIND_RESCUE:     rescueKind{},
	shardpb.Kind_KIND_EXPIRY:     expiryKind{},
	shardpb.Kind_KIND_CLAIM:      claimKind{},
	shardpb.Kind_KIND_ERASURE:    erasureKind{},
	shardpb.Kind_KIND_DELETION:   deletionKind{},
	shardpb.Kind_KIND_PURGE:      purgeKind{},
	shardpb.Kind_KIND_INDEX:      indexKind{},
}

func FindKind(k shardpb.Kind) (kind, error) {
	if k < 0 || int(k) >= len(Kinds) || Kinds[k] == nil {
		return nil, keyspace.UnknownKind(k)
	}
	return Kinds[k], nil
}

// findItemKind also fails if this binary would not have filed such an item.
func findItemKind(k shardpb.Kind) (itemKind, error) {
	if found, err := FindKind(k); err == nil && found.item() != nil {
		return found.item(), nil
	}
	return writeKind{}, keyspace.UnknownKind(k)
}

// findSettingKind is the same for a setting.
func findSettingKind(k shardpb.Kind) (settingKind, error) {
	if found, err := FindKind(k); err == nil && found.setting() != nil {
		return found.setting(), nil
	}
	return quotaKind{}, keyspace.UnknownKind(k)
}

// kindOf fails the change if the kind is unknown. As after a failed read, the caller is given something to go on with,
// and nothing comes of its work. So it is with kindOfItem and kindOfSetting.
func (c *Change) kindOf(k shardpb.Kind) kind {
	found, err := FindKind(k)
	if err != nil {
		c.Check(err)
		return restartKind{}
	}
	return found
}

func (c *Change) kindOfItem(item *shardpb.Item) itemKind {
	found, err := findItemKind(item.Write.GetKind())
	c.Check(err)
	return found
}

func (c *Change) kindOfSetting(k shardpb.Kind) settingKind {
	found, err := findSettingKind(k)
	c.Check(err)
	return found
}

// CheckKind fails if this binary does not know a kind.
func CheckKind(k shardpb.Kind) error {
	_, err := FindKind(k)
	return err
}

// CheckEntry is for every entry that comes from the other region, before any of it is stored.
func CheckEntry(e *shardpb.Entry) error {
	k, err := FindKind(e.Kind)
	if err != nil {
		return err
	}
	for _, s := range e.Settings {
		if _, err := findSettingKind(s.Kind); err != nil {
			return err
		}
	}
	return k.check(e)
}

// EveryKind implements salvage.Kinds.
type EveryKind struct{}

func (EveryKind) Recover(a *salvage.Audit, p ownership.Position, e *shardpb.Entry, found bool) error {
	k, err := FindKind(e.Kind)
	if err == nil {
		k.recover(a, p, e, found)
	}
	return err
}

func (EveryKind) NameItem(e *shardpb.Entry) (isItem bool, _ error) {
	k, err := FindKind(e.Kind)
	if err != nil || k.item() == nil || e.Expired {
		return false, err
	}
	k.item().name(e)
	return true, nil
}

func (EveryKind) SpellOut(item *shardpb.Item, setting *shardpb.Setting) error {
	d, e := setting.Decision, item.Write
	item.FirstHome, item.Creation = d.FirstHome, d.Creation
	e.Kind, e.Tenant = setting.Kind, setting.Tenant
	e.Settings = []*shardpb.Setting{setting}
	k, err := findSettingKind(setting.Kind)
	k.spellOut(e, d)
	return err
}
