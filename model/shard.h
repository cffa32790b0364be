// One shard in each region, with one tenant: what log.pml and reseed.pml share. The names are those
// of internal/core/shard/ownership and internal/core/shard. Each step is one Raft commit, so a crash between two
// steps changes nothing, and a cut is a step that is put off.

#define ENTRIES 12

// A term, from the highest bits down: the directory's number, whether East made that takeover, the
// rounds of this shard alone, and whether East made the last.
#define FIRST_TERM        16
#define TermOf(number, r) ((number) * 16 + (r == EAST -> 9 : 0))
#define Number(term)      ((term) / 16)
#define Rules(r, term)    (term > FIRST_TERM && term % 2 == 1 - (r))

// East has the odd epochs, so an epoch names its owner.
#define Owns(r, epoch)      ((epoch) % 2 == 1 - (r))
#define NextEpoch(epoch, r) ((epoch) + 1 + Owns(r, epoch))

#define WRITE    0
#define HANDOVER 1 // a creation, move, takeover or raise
#define MARK     2 // a rejoin or restart

typedef Entry {
	unsigned kind : 2; unsigned incarnation : 3; unsigned term : 6;
	unsigned id : 2;         // of a write
	unsigned epoch : 4;
	unsigned was : 4;        // the epoch before a handover, or the set of writes before a write
	unsigned uncreated : 1;     // it also takes the tenants that do not exist yet
	unsigned stranded : 1; unsigned undone : 1
}

typedef Log { Entry at[ENTRIES + 1]; byte end, trimmed } // offsets start at 1

mtype:phase = { sound, undoing, surrendered, salvaging, seeding }

typedef Shard {
	Log outbox; Log inbox;
	byte term = FIRST_TERM, forkOffset, incarnation;
	mtype:phase phase = sound;
	bool waiting, hollow;
	byte surrenderedTo, undoFloor, salvagedAt;
	byte epoch, writes;  // the tenant: zero if it does not exist, and the set of writes in its order
	byte uncreatedOwner;
	byte marked, ledger; // the writes that it knows to be stranded, and those that it has filed
}

typedef Token { byte origin, incarnation, offset, term, epoch }

Shard shard[3]; // the third is an earlier state of one of the others
Token token[WRITES];
byte written, moves, takeovers;
bool creationUndone;
bool calm;      // clients, operators and faults have stopped

#define OLD  2
#define me   shard[_pid]
#define peerShard shard[1 - _pid]
#define next me.outbox.at[me.outbox.end + 1]

#define Head(log)        log.at[log.end]
#define HasEntry(log, i, offset) (offset <= log.end && log.at[offset].incarnation == i)
#define Extends(log, c)  HasEntry(log, Head(c).incarnation, c.end)
#define Heard(s)         (Head(s.inbox).term >= s.term || s.term == FIRST_TERM)
#define ForkOpen(s, r)    (Rules(r, s.term) && !Heard(s))
#define CatchingUp       (!Rules(_pid, me.term) && !Heard(me))
#define Readable(s)      (s.phase == sound && !s.waiting)
#define Writable         (Readable(me) && Needs(fence, !CatchingUp))

#define copyEntry(a, b) a.kind = b.kind; a.incarnation = b.incarnation; a.term = b.term; a.id = b.id; \
	a.epoch = b.epoch; a.was = b.was; a.uncreated = b.uncreated; a.stranded = b.stranded; a.undone = b.undone
#define wipe(log) for (i : 1 .. ENTRIES) { copyEntry(log.at[i], log.at[0]) }; i = 0; log.end = 0; log.trimmed = 0
#define copyLog(a, b) for (i : 0 .. ENTRIES) { copyEntry(a.at[i], b.at[i]) }; i = 0; a.end = b.end; a.trimmed = b.trimmed
#define copyRecords(a, b) a.epoch = b.epoch; a.writes = b.writes; a.uncreatedOwner = b.uncreatedOwner; a.marked = b.marked; a.ledger = b.ledger
#define copyShard(a, b) copyLog(a.outbox, b.outbox); copyLog(a.inbox, b.inbox); copyRecords(a, b); \
	a.term = b.term; a.forkOffset = b.forkOffset; a.incarnation = b.incarnation; a.phase = b.phase; \
	a.waiting = b.waiting; a.hollow = b.hollow; a.surrenderedTo = b.surrenderedTo; a.undoFloor = b.undoFloor; a.salvagedAt = b.salvagedAt

// An entry that does not follow from the records would halt the shard. None may.
#define enact(e, origin) \
	if \
	:: e.kind == WRITE    -> assert(e.was == me.writes && e.epoch == me.epoch); me.writes = me.writes | Bit(e.id) \
	:: e.kind == HANDOVER -> assert(e.was == me.epoch || e.was == e.epoch); me.epoch = (e.was == e.epoch -> me.epoch : e.epoch) \
	:: else \
	fi; \
	me.uncreatedOwner = (e.uncreated -> origin : me.uncreatedOwner)

#define append(k) \
	next.kind = k; next.incarnation = me.incarnation; next.term = me.term; \
	enact(next, _pid); me.outbox.end++; assert(me.outbox.end < ENTRIES)

#define handOver(to) next.was = me.epoch; next.epoch = to; append(HANDOVER)

#define file(e) \
	if \
	:: e.kind == WRITE -> assert(!Has(me.ledger, e.id)); me.ledger = me.ledger | Bit(e.id); me.marked = me.marked | Bit(e.id) \
	:: else \
	fi

// The winner goes past any epoch that a stranded rival used.
#define fileReceived(e) \
	file(e); \
	if \
	:: Keeps(raise) && Writable && e.kind == HANDOVER && me.epoch != 0 && Owns(_pid, me.epoch) && me.epoch < e.epoch -> \
		handOver(NextEpoch(e.epoch, _pid)) \
	:: else \
	fi

#define takeOver(t) \
	i = CatchingUp || me.phase != sound || Number(t) > Number(me.term) + 1; \
	me.forkOffset = (ForkOpen(me, _pid) -> me.forkOffset : me.inbox.end); \
	me.term = t; me.phase = sound; me.waiting = false; me.hollow = false; me.surrenderedTo = 0; \
	next.uncreated = me.uncreatedOwner != _pid && Keeps(take_uncreated); \
	handOver((me.epoch != 0 && (i || !Owns(_pid, me.epoch)) -> NextEpoch(me.epoch, _pid) : me.epoch)); i = 0

#define rejoin(survivor) \
	me.term = survivor.term; me.forkOffset = survivor.forkOffset; me.phase = undoing; \
	for (i : me.forkOffset + 1 .. me.outbox.end) { \
		me.outbox.at[i].stranded = true; \
		me.marked = me.marked | (me.outbox.at[i].kind == WRITE -> Bit(me.outbox.at[i].id) : 0) \
	}; i = 0

// What clients and operators do.
inline clients() {
	if
	:: d_step {
		!calm && written < WRITES && Writable && me.epoch != 0 && Owns(_pid, me.epoch) ->
		next.id = written; next.was = me.writes; next.epoch = me.epoch; append(WRITE);
		token[written].origin = _pid; token[written].incarnation = me.incarnation; token[written].offset = me.outbox.end;
		token[written].term = me.term; token[written].epoch = me.epoch;
		printf("%d makes write %d under epoch %d\n", _pid, written, me.epoch); written++
	}
	:: d_step {
		!calm && Writable && me.epoch == 0 && Needs(unborn_owner, me.uncreatedOwner == _pid) ->
		handOver(NextEpoch(0, _pid));
		printf("%d creates the tenant\n", _pid)
	}
	:: d_step {
		!calm && moves < MOVES && Writable && me.epoch != 0 && Owns(_pid, me.epoch) && !ForkOpen(me, _pid) ->
		moves++; handOver(NextEpoch(me.epoch, 1 - _pid));
		printf("%d moves the tenant away, to epoch %d\n", _pid, me.epoch)
	}
	:: d_step {
		!calm && takeovers < TAKEOVERS && !me.hollow && me.phase != salvaging && Needs(sound_takeover, me.phase != undoing) ->
		takeovers++; takeOver(TermOf(Number(me.term) + 1, _pid));
		printf("%d takes over in term %d, with the fork offset at %d\n", _pid, Number(me.term), me.forkOffset)
	}
	fi
}

// The inbox takes the next entry of a log, as its sender had it at some time.
#define receive(from) d_step { \
	Readable(from) && from.outbox.end > me.inbox.end && from.outbox.trimmed <= me.inbox.end && Extends(from.outbox, me.inbox) && \
	Needs(batch_term, from.term == me.term) && !me.waiting && (me.phase == sound || me.phase == undoing && !Keeps(inbox_waits)) -> \
	me.inbox.end++; copyEntry(Head(me.inbox), from.outbox.at[me.inbox.end]); \
	printf("%d receives entry %d\n", _pid, me.inbox.end); \
	if \
	:: Head(me.inbox).stranded -> fileReceived(Head(me.inbox)) \
	:: else -> enact(Head(me.inbox), 1 - _pid) \
	fi \
}

#define ToUndo(n) (me.outbox.at[n].stranded && !me.outbox.at[n].undone)

inline undoStep() {
	d_step {
		me.phase == undoing ->
		for (j : 1 .. me.outbox.end) { i = (ToUndo(j) && (Keeps(newest_first) || i == 0) -> j : i) };
		if
		:: i == 0 -> me.phase = sound; append(MARK); printf("%d has undone everything\n", _pid)
		:: else ->
			printf("%d undoes entry %d\n", _pid, i);
			assert(i > me.undoFloor);
			me.outbox.at[i].undone = true; file(me.outbox.at[i]);
			me.writes = (me.outbox.at[i].kind == WRITE -> me.outbox.at[i].was : me.writes);
			me.epoch = (me.outbox.at[i].kind == HANDOVER && Keeps(undo_handovers) -> me.outbox.at[i].was : me.epoch);
			creationUndone = creationUndone || me.outbox.at[i].epoch != 0 && me.epoch == 0;
			me.uncreatedOwner = (me.outbox.at[i].uncreated -> 1 - _pid : me.uncreatedOwner)
		fi;
		i = 0; j = 0
	}
}

// What a shard says of the token of write w.
mtype:fate = { served, notYet, cutOff, lost }

#define Judge(log, w) ( \
	Has(me.marked, w) -> cutOff : ( \
	(Keeps(token_incarnation) -> HasEntry(log, token[w].incarnation, token[w].offset) : token[w].offset <= log.end) -> served : ( \
	token[w].offset <= log.end || token[w].term < Head(log).term || \
	token[w].incarnation < Head(log).incarnation -> lost : ( \
	token[w].origin != _pid && ForkOpen(me, _pid) && token[w].term < me.term -> cutOff : notYet))))
#define Fate(w) (token[w].origin == _pid -> Judge(me.outbox, w) : Judge(me.inbox, w))

// At any time, a token is served exactly if the records hold its write.
#define Misjudged(w) (w < written && ((Fate(w) == served) != Has(me.writes, w) || Fate(w) == lost && !LOSSES))

inline read() {
	d_step {
		Readable(me) && (Misjudged(0) || Misjudged(1) || Misjudged(WRITES - 1)) ->
		printf("%d misjudges a token\n", _pid); assert(false)
	}
}

// Once nothing more can happen, the regions agree, and every write is accounted for.
inline atRest() {
	d_step {
		timeout ->
		printf("at rest\n");
		assert(Readable(me) && me.term == peerShard.term && Heard(me) && me.inbox.end == peerShard.outbox.end);
		assert(me.epoch == peerShard.epoch && me.writes == peerShard.writes && me.uncreatedOwner == peerShard.uncreatedOwner);
		assert(!Rules(_pid, me.term) || me.uncreatedOwner == _pid);
		assert(me.ledger == peerShard.ledger && (me.ledger & me.writes) == 0);
		for (i : 0 .. written - 1) {
			assert(Fate(i) == (Has(me.writes, i) -> served : (Has(me.ledger, i) -> cutOff : lost)));
			assert(Fate(i) != lost || MayBeLost(i));
			assert(EpochIsPast(i))
		};
		i = 0
	}
}
