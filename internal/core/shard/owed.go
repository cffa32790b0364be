package shard

import (
	"bytes"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Before a replica's keys are destroyed, it sets aside the writes that its group may lack (replica/unfiled.go). A write is known by its
// place: its region, incarnation and offset. The replica leaves out the places that its leader's logs have. The leader judges the rest
// again as it files them (rescue.go), since by then the other region may have brought them back.

// Holdings implements replica.Auditor, as do HasGaps, Lacks and Owed. A reassembled state may name entries that it does not have,
// so it claims only those that the other region has.
func (s *Shard) Holdings() []byte {
	a := s.ShardState()
	outbox, inbox := a.Outbox, a.Inbox
	if e := a.Entrusted; s.state.Replay != nil || a.Damaged {
		outbox = logThrough(outbox, e.GetOutboxIncarnation(), e.GetOutboxOffset())
		inbox = logThrough(inbox, e.GetInboxIncarnation(), e.GetInboxOffset())
	}
	return codec.Encode(&ownership.ShardState{Region: s.region, Outbox: outbox, Inbox: inbox})
}

// logThrough describes a log that ends with one entry, as well as another version of that log can.
func logThrough(l *ownership.Log, incarnation, offset uint64) *ownership.Log {
	through := &ownership.Log{End: offset, Spans: l.Spans}
	if l.SpanAt(offset).Incarnation != incarnation {
		through.Spans = []*ownership.Span{{First: 1, Incarnation: incarnation}}
	}
	through.Strandings = slices.DeleteFunc(slices.Clone(l.Strandings), func(s *ownership.Stranding) bool { return s.Last > offset && !hasGaps(s) })
	return through
}

// Lacks looks only at the last entry of each log. Holdings that have it and lack an earlier one have gaps.
func (s *Shard) Lacks(holdings, summary []byte) bool {
	group, own := s.decodeState(holdings), s.decodeState(summary)
	return slices.ContainsFunc([]pb.Region{pb.East, pb.West}, func(origin pb.Region) bool {
		l := own.Log(origin)
		return l.End > l.Trimmed && !accountsFor(group.Log(origin), l.Head().Incarnation, l.End)
	})
}

func (s *Shard) decodeState(encoded []byte) *ownership.ShardState {
	if a := ownership.NewShardState(s.region); a.UnmarshalVT(encoded) == nil {
		return a
	}
	return ownership.NewShardState(s.region)
}

func (s *Shard) HasGaps(holdings []byte) bool { return anyGaps(s.decodeState(holdings)) }

func anyGaps(a *ownership.ShardState) bool {
	return slices.ContainsFunc(slices.Concat(a.Outbox.Strandings, a.Inbox.Strandings), hasGaps)
}

func logsAreEmpty(a *ownership.ShardState) bool { return a.Outbox.End == 0 && a.Inbox.End == 0 }

func hasGaps(s *ownership.Stranding) bool { return s.Lost || s.Incomplete }

// accountsFor reports whether a log has an entry in force, or has given it to the ledger whole.
func accountsFor(l *ownership.Log, incarnation, offset uint64) bool {
	if s := l.StrandingOf(incarnation, offset); s != nil {
		return !hasGaps(s)
	}
	return l.Has(incarnation, offset)
}

// covers reports whether a group has all that the two logs of a replica had, in force or in its ledger.
func covers(group, replica *ownership.ShardState) bool {
	return group.Outbox.Extends(replica.Outbox) && group.Inbox.Extends(replica.Inbox) && !anyGaps(group)
}

// place names an entry of the outbox.
type place struct{ incarnation, offset uint64 }

// audit goes through old keys for the writes that a group lacks.
type audit struct {
	source
	own, group *ownership.ShardState
	decompress func(*shardpb.Item)
	yield      func(order uint64, write []byte)
	// orders has the place in the Raft log of each entry of the outbox since the checkpoint. resolvedAt has those that closed items, by their names.
	orders     map[place]uint64
	resolvedAt map[string]place
	// unreadable has the places that the group lacks, and whose entries are damaged here.
	unreadable map[ownership.Position]bool
	old        replica.OldKeys
	// found has the writes whose entries were found without the index, and foundRequests has their requests.
	found         map[foundWrite]bool
	foundRequests map[uint64]bool
	// survey is nil until it is needed. opless has, by their names, the large items whose operations the index does not lead to.
	survey *survey
	opless map[string]*shardpb.Item
	// owedDictionaries are those that the entries which the group lacks carry.
	owedDictionaries map[dictionaryName][]byte
	// unapplied says that the commands since the checkpoint have made no entries.
	unapplied bool
	// requests is nil until a record needs it.
	requests requestsByPlace
	// created has the creations that are known from a log.
	created map[creation]bool
	// deletedAt has the records whose deletes are known from a log, each with its last offset. deleted has their names, in order.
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

func newAudit(from source, old replica.OldKeys, group *ownership.ShardState, yield func(order uint64, write []byte)) *audit {
	a := &audit{source: from, old: old, group: group, yield: yield, unreadable: map[ownership.Position]bool{}, found: map[foundWrite]bool{}}
	a.orders, a.resolvedAt, a.created = map[place]uint64{}, map[string]place{}, map[creation]bool{}
	a.foundRequests, a.opless, a.deletedAt = map[uint64]bool{}, map[string]*shardpb.Item{}, map[loggedRecord]uint64{}
	a.owedDictionaries = map[dictionaryName][]byte{}
	return a
}

func (s *Shard) Owed(old replica.OldKeys, holdings []byte, yield func(order uint64, write []byte)) (whole bool, _ error) {
	from := source{keys: keys{prefix: s.prefix}, from: s.group.Store(), dictionaries: newDictionaries(s.library)}
	a := newAudit(from, old, s.decodeState(holdings), yield)
	a.summary = s.decodeState(old.Summary)
	// A command has no place until it has been applied.
	loaded := old.Entries != nil && a.survives(s.Load()) && s.work.holes == nil
	if s.work.auditing = true; loaded && a.survives(s.Apply(old.Batch, a.notingOrders(&s.work, old.Entries))) {
		a.from, a.keys, a.own, a.unnamed = old.Batch, s.bank(s.work.state), s.work.state.ShardState, s.work.state.Replay.GetStateLost()
	} else {
		a.partial, a.unapplied = true, true
		clear(a.orders)
		a.openCheckpoint(s, old.Summary)
		a.own.Damaged = a.own.Damaged || old.Reassembled
	}
	a.auditAll()
	return !a.partial, a.failure
}

func (a *audit) auditAll() {
	old := a.old
	a.decompress = a.decompressor(a.findDictionary)
	if logsAreEmpty(a.group) && !logsAreEmpty(a.own) {
		a.setAside(a.withLogs(&shardpb.Entry{})) // see unlistedLosses
	}
	trimmed := false
	for _, origin := range []pb.Region{pb.East, pb.West} {
		a.auditLog(origin)
		trimmed = trimmed || a.firstOwed(origin) <= a.own.Log(origin).Trimmed
	}
	lacksEntries := trimmed || len(a.unreadable) > 0 || a.endUnknown
	if lacksEntries {
		a.auditHiddenEntries()
		a.scanPastDamage(schema.Tenants, func(key, value []byte) { a.setAsideTenant(string(a.rest(key)), parseRow(value)) })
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
	if a.auditHiddenValues(lacksEntries); lacksEntries {
		a.auditKeys()
	}
}

// survives reports whether err is nil.
func (a *audit) survives(err error) bool {
	d, damaged := errors.AsType[*engine.Damage](err)
	if damaged && !d.Lasting() || errors.Is(err, errUnknownKind) { // A later try, or a later binary, may read it.
		a.failure = err
	}
	a.partial = a.partial || err != nil
	return err == nil
}

// checked reports whether all has been read since it was last called.
func (a *audit) checked() bool {
	err := a.err
	a.err = nil
	return a.survives(err)
}

func (a *audit) openCheckpoint(s *Shard, summary []byte) {
	state := &shardpb.State{}
	hasState := a.load(a.stateKey(), state)
	if hasState = a.checked() && hasState; hasState {
		a.keys, a.own, a.unnamed = s.bank(state), state.ShardState, state.Replay.GetStateLost()
	} else {
		a.own, a.stateless = s.decodeState(summary), true
		a.own.UndoFloor = a.own.Outbox.Trimmed
		a.keys = s.bank(&shardpb.State{SecondBank: secondBankInUse(s.prefix, a.own.SecondBank, func(start, end []byte) (found bool) {
			a.scanPastPages(start, end, func(_, _ []byte, _ *engine.Damage) bool { found = true; return false }, func([]byte) {})
			return found
		})})
	}
	for _, origin := range []pb.Region{pb.East, pb.West} {
		log := a.own.Log(origin)
		known := log.End
		a.scanPastPages(a.log(origin).key(known), a.log(origin).key(math.MaxUint64), func(key, _ []byte, _ *engine.Damage) bool {
			log.End = offsetOf(key)
			return true
		}, func([]byte) { a.endUnknown = true })
		if !hasState {
			a.nameEntriesAfter(known, origin)
		}
	}
}

// nameEntriesAfter finds the incarnations of the entries that the summary does not reach. Only the first entry of each says it, so those
// that follow a missing entry have none: zero, which no log has.
func (a *audit) nameEntriesAfter(known uint64, origin pb.Region) {
	log, entries := a.own.Log(origin), &cursor{series: a.log(origin)}
	a.survives(storage.ScanPastDamage(a.from, entries.series.key(0), entries.series.key(math.MaxUint64), func(key, value []byte, _ *engine.Damage) bool {
		log.Trimmed = max(log.Trimmed, offsetOf(key)-uint64(len(parseRun(offsetOf(key), value).items)))
		return false
	}))
	for offset := known + 1; offset <= log.End; offset = max(offset, log.Trimmed) + 1 {
		e, raw := &shardpb.Entry{}, a.itemAt(entries, offset)
		a.check(e.UnmarshalVT(raw))
		if missing := !a.checked() || raw == nil; e.Incarnation != 0 || missing && log.Head().Incarnation != 0 {
			log.Spans = append(log.Spans, &ownership.Span{First: offset, Incarnation: e.Incarnation, Term: e.Term})
		}
	}
}

func (a *audit) owes(p ownership.Position) bool {
	return !accountsFor(a.group.Log(p.Origin), p.Incarnation, p.Offset)
}

// firstOwed returns the first offset of a log that the group lacks, or one past its end.
func (a *audit) firstOwed(origin pb.Region) uint64 {
	own, group := a.own.Log(origin), a.group.Log(origin)
	offset := own.Common(group) + 1
	for _, s := range group.Strandings {
		if hasGaps(s) && own.Has(s.Incarnation, s.First) {
			offset = min(offset, s.First)
		}
	}
	for offset <= own.End && !a.owes(a.own.Position(origin, offset)) {
		offset++
	}
	return offset
}

func (a *audit) auditLog(origin pb.Region) {
	log, entries := a.own.Log(origin), &cursor{series: a.log(origin)}
	for offset := max(a.firstOwed(origin), log.Trimmed+1); offset <= log.End && a.failure == nil; offset++ {
		p := a.own.Position(origin, offset)
		if !a.owes(p) {
			continue
		}
		e, raw := &shardpb.Entry{}, a.itemAt(entries, offset)
		if a.check(e.UnmarshalVT(raw)); !a.checked() || raw == nil {
			a.partial, a.unreadable[p] = true, true
			continue
		}
		a.recover(p, e, false)
	}
}

// recover is for an entry that the group lacks.
func (a *audit) recover(p ownership.Position, e *shardpb.Entry, found bool) {
	for _, stored := range e.Dictionaries {
		a.owedDictionaries[dictionaryName{e.Tenant, compression.IDOf(stored)}] = stored
	}
	a.kindOf(e.Kind).recover(a, p, e, found)
	a.checked()
}

// setAsideEntry is for an entry that becomes an item.
func (a *audit) setAsideEntry(p ownership.Position, e *shardpb.Entry, found bool) {
	if found {
		a.setAsideFound(p, e)
		return
	}
	stranded := a.own.Log(p.Origin).StrandingOf(p.Incarnation, p.Offset) != nil
	inLedger := stranded && a.get(a.item(itemName(p, e))) != nil
	a.checked()
	switch {
	case inLedger || isReplay(e) && !a.isEmptied(e.Resolutions[0].Item): // auditItem has those, and what was replayed
	case stranded && p.Origin != a.own.Region: // It was never in force here, so no row says whose it is.
		a.setAside(placedItem(p, e))
	default:
		a.setAsideWrite(placedItem(p, e), nil)
	}
}

func (a *audit) isEmptied(name []byte) bool {
	item := &shardpb.Item{}
	return a.load(a.item(name), item) && item.Emptied
}

// recordAuditor is for keys whose logs have trimmed or lost entries that the group lacks. The records that one of those wrote are all
// that is left of it. It returns a function that is given any record, and passes on an item for each of those.
func (a *audit) recordAuditor(owed func(key []byte, item *shardpb.Item)) func(key, value []byte) {
	firstOwed := map[pb.Region]uint64{}
	if !anyGaps(a.group) { // A summary may not name the incarnation of a gap.
		firstOwed[pb.East], firstOwed[pb.West] = a.firstOwed(pb.East), a.firstOwed(pb.West)
	}
	return func(key, value []byte) {
		r := parseRecord(value)
		if !r.origin.Valid() {
			return // It is a stand-in.
		}
		tenant, name, _ := strings.Cut(string(a.rest(key)), "\x00")
		if r.offset < firstOwed[r.origin] || a.found[foundWrite{r.origin, tenant, r.place()}] {
			return
		}
		p, log := a.own.Position(r.origin, r.offset), a.own.Log(r.origin)
		if r.offset > log.End && a.stateless {
			p.Incarnation = 0 // Another may have begun since the summary.
		}
		if log.Trimmed < r.offset && r.offset <= log.End && !a.unreadable[p] || !a.owes(p) {
			return
		}
		item := placedItem(p, &shardpb.Entry{
			Tenant: tenant, Epoch: r.epoch, Seq: r.seq, Ops: []*pb.Op{{Key: name, Value: bytes.Clone(r.compressed)}},
			Fingerprint: xxh3.HashStringSeed(p.ETag()+name, xxh3.Hash(r.compressed)), Incomplete: true,
			PieceOf: a.requestOfRecord(r),
		})
		item.Offset = item.Write.Fingerprint // One write may have left several records.
		owed(key, item)
	}
}

// auditCommands is for keys whose logs have trimmed such entries, since no record tells of a delete. A command that made no entry which the outbox still has is given the
// place of the last that was trimmed. If the group turns out to have that, it has them all. Otherwise it may have any of them.
func (a *audit) auditCommands(proposals []replica.Proposal) {
	here, retained := a.own.Region, map[uint64]bool{}
	trimmed := a.own.Position(here, a.own.Outbox.Trimmed)
	a.writesIn(here, trimmed.Offset+1, func(_ uint64, e *shardpb.Entry) { retained[requestOf(e)] = true })
	a.checked()
	for _, p := range proposals {
		for _, item := range a.itemsOf(p) {
			if a.foundRequests[requestOf(item.Write)] {
				continue
			}
			if !isPlaced(item) && !retained[requestOf(item.Write)] {
				item.LogIncarnation, item.LogOffset, item.MayBeInForce = trimmed.Incarnation, trimmed.Offset, true
			}
			if isPlaced(item) && item.LogOffset <= a.own.Log(item.Origin).Trimmed && a.owes(a.own.Position(item.Origin, item.LogOffset)) {
				a.setAside(item)
			}
		}
	}
}

// itemsOf returns the writes and the creations in a proposal.
func (a *audit) itemsOf(p replica.Proposal) []*shardpb.Item {
	var x extraction
	items := x.itemsOf(p, a.own.Region)
	a.survives(x.err)
	return items
}

// auditItem leaves out an item that a client has made again. Of one that was discarded, it sets aside the discard.
// One that was found without the index may have been closed since.
func (a *audit) auditItem(stored []byte, found bool) {
	item := &shardpb.Item{}
	if a.check(item.UnmarshalVT(stored)); a.err == nil && item.State == discarded {
		a.setAsideDiscard(item)
	}
	if a.err != nil || item.Emptied || item.State != open && item.State != replayed || len(item.ReplayOf) > 0 || found && a.survey.closed[string(nameOf(item))] {
		return
	}
	if isRescued(item) && a.group.Outbox.Extends(a.own.Outbox) && a.group.Inbox.Extends(a.own.Inbox) && !a.endUnknown || !isRescued(item) && !a.owes(itemPosition(item)) {
		return
	}
	item.MayBeInForce = item.MayBeInForce || found
	incomplete := item.Write.Incomplete
	if a.loadOps(item); a.checked() {
		a.setAsideItem(item)
	} else {
		item.Write.Incomplete, a.opless[string(nameOf(item))] = incomplete, item
	}
}

func (a *audit) setAsideItem(stored *shardpb.Item) {
	if isRescued(stored) {
		stored.State, stored.ResolvedBy, stored.ResolvedUnixMs, stored.RemadeBy, stored.Replaced, stored.Beneath = 0, "", 0, 0, 0, nil
		a.setAside(stored)
		return
	}
	item := placedItem(itemPosition(stored), stored.Write)
	item.MayBeInForce = item.MayBeInForce || stored.MayBeInForce
	a.setAsideWrite(item, stored)
}

func (a *audit) scanPastDamage(t schema.Table, visit func(key, value []byte)) {
	start, end := a.table(t)
	a.scanPastPages(start, end, func(key, value []byte, damage *engine.Damage) bool {
		if damage != nil {
			a.survives(damage)
		} else {
			visit(key, value)
			a.checked()
		}
		return a.failure == nil
	}, func([]byte) {})
}

// scanPastPages goes on past pages of the index that are destroyed. It tells hole of each, with the key from which it goes on, or nil.
func (a *audit) scanPastPages(start, end []byte, visit func(key, value []byte, damage *engine.Damage) bool, hole func(next []byte)) {
	for start != nil {
		err := storage.ScanPastDamage(a.from, start, end, visit)
		if a.survives(err) {
			return
		}
		d, _ := errors.AsType[*engine.Damage](err)
		if d != nil && a.failure == nil && bytes.Compare(start, d.PageEnd) < 0 && bytes.Compare(d.PageEnd, end) < 0 {
			start = d.PageEnd
		} else {
			start = nil
		}
		hole(start)
	}
}

// setAside leaves a document whose dictionary cannot be read to the leader.
func (a *audit) setAside(item *shardpb.Item) {
	if a.checked() {
		a.decompress(item)
		a.checked()
		a.noteDeletes(item.Origin, item.LogOffset, item.Write)
		a.yield(a.orderOf(item), codec.Encode(item))
	}
}

// notingOrders passes some Raft entries on to be applied, and notes which of them made each entry of the outbox.
func (a *audit) notingOrders(w *workspace, entries iter.Seq2[uint64, replica.Entry]) iter.Seq[replica.Entry] {
	return func(yield func(replica.Entry) bool) {
		for order, e := range entries {
			end := w.state.ShardState.Outbox.End
			if !yield(e) {
				return
			}
			// A re-seed brings entries that it did not make, and begins an incarnation.
			now := w.state.ShardState
			for offset := now.Outbox.End; offset > end && now.Outbox.Has(now.Incarnation, offset); offset-- {
				a.orders[place{now.Incarnation, offset}] = order
			}
		}
	}
}

// orderOf returns zero for an entry of the other region, which may have acknowledged it whatever became of the batch that brought it.
func (a *audit) orderOf(item *shardpb.Item) uint64 {
	origin, p := item.Origin, place{item.LogIncarnation, item.LogOffset}
	switch w := item.Write; {
	case w.Kind == shardpb.Kind_KIND_RESOLUTION:
		origin, p = a.own.Region, a.resolvedAt[string(w.Resolutions[0].Item)]
	case len(w.Settings) > 0:
		d := w.Settings[0].Decision
		origin, p = d.Origin, place{d.Incarnation, d.Offset}
	}
	if origin != a.own.Region {
		return 0
	}
	return a.orders[p]
}

// withLogs makes an item of what is no write. It has the place of the inbox's last entry, so that the leader waits for what may yet arrive.
func (a *audit) withLogs(e *shardpb.Entry) *shardpb.Item {
	p := a.own.Position(a.own.Region.Other(), a.own.Inbox.End)
	e.Term = uint64(p.Term)
	return &shardpb.Item{Write: e, Origin: p.Origin, LogIncarnation: p.Incarnation, LogOffset: p.Offset, Known: bareLogs(a.own)}
}

// bareLogs keeps only what says which entries a shard has.
func bareLogs(a *ownership.ShardState) *ownership.ShardState {
	bare := func(l *ownership.Log) *ownership.Log {
		b := &ownership.Log{End: l.End}
		for _, s := range l.Spans {
			b.Spans = append(b.Spans, &ownership.Span{First: s.First, Incarnation: s.Incarnation, Term: s.Term})
		}
		for _, s := range l.Strandings {
			b.Strandings = append(b.Strandings, &ownership.Stranding{Incarnation: s.Incarnation, First: s.First, Last: s.Last})
		}
		return b
	}
	return &ownership.ShardState{Region: a.Region, Outbox: bare(a.Outbox), Inbox: bare(a.Inbox), ShardCount: a.ShardCount}
}

// placedItem makes a rescued item of a write or a creation. Its name sorts by its offset. A place without an incarnation is in no log,
// and so says nothing of whether the write is in force.
func placedItem(p ownership.Position, e *shardpb.Entry) *shardpb.Item {
	item := &shardpb.Item{Origin: p.Origin, Offset: p.Incarnation, LogIncarnation: p.Incarnation, LogOffset: p.Offset, MayBeInForce: p.Incarnation == 0, Write: &shardpb.Entry{
		Kind: e.Kind, UnixMs: e.UnixMs, Incarnation: p.Offset, Term: uint64(p.Term), Tenant: e.Tenant, Epoch: e.Epoch, Seq: e.Seq, Handovers: e.Handovers,
		Ops: e.Ops, IdempotencyKey: e.IdempotencyKey, Fingerprint: e.Fingerprint, Incomplete: e.Incomplete,
		PieceOf: e.PieceOf, Asked: e.Asked,
	}}
	if isCreation(item) {
		item.BaseEpoch = baseEpoch(e.Handovers[0].Epoch, e.EpochBumps) + e.Handovers[0].ImportedEpochs
	} else {
		item.WrittenEpoch = e.Epoch
	}
	return item
}
