// A shard that comes back from old or empty disks, or that needs what the other has trimmed: its
// wait, the meeting of the two shard states, the surrender, the salvage and the seed. All that log.pml
// has may happen meanwhile, within smaller bounds.
//
// Promise: as in log.pml, except that a write may be lost, and its token then says so. That may
// happen only to a write of East's old disks that West never had, or gave up in a re-seed of its own,
// or to one whose entry was trimmed past the budget.

#include "rules.h"

#define WRITES    2
#define MOVES     1
#define TAKEOVERS 1
#define LOSSES    (restored || trimmed)

mtype:rule = {
	restart_waits,     // a shard that restarted as a whole waits for the other to confirm it
	new_incarnation,   // and starts a new incarnation of its log
	token_incarnation, // a token names the incarnation
	compare_logs,      // it is confirmed only if it has all that the other has of its log
	yields,            // a survivor gives way to a shard that has trimmed what it lacks
	undo_floor,        // a deposed shard is re-seeded if it can no longer undo back to the fork offset
	undo_first,        // it finishes an undo before it gives up, so that its records stay worth having
	salvage_first,     // it hands over what it holds past the fork offset before it is replaced
	log_salvage        // which leaves an entry in the survivor's log
}
mtype:rule = { unborn_owner, take_uncreated, batch_term, fence, inbox_waits, newest_first, undo_handovers, sound_takeover, raise }

bool copied, restored, trimmed, westReseeded;
byte forgotten;      // the writes of its own that East's disks no longer have
byte gone;           // the writes that may be lost
byte incarnations;

#define MayBeLost(w)   (Has(gone, w) || Has(forgotten, w) && westReseeded)
#define EpochIsPast(w) true

#include "shard.h"

#define NextRound(term, r) ((term) - (term) % 2 + 2 + (r == EAST))
#define Reseeding(s)       (s.phase == salvaging || s.phase == seeding)
#define Lacks              (Keeps(compare_logs) && !Extends(me.outbox, peerShard.inbox) || me.inbox.end < peerShard.outbox.trimmed)
#define Intact             ((me.phase == sound || me.phase == undoing) && !Lacks && me.inbox.end >= peerShard.salvagedAt)
#define Behind(s, of)      (s.inbox.end < of.outbox.trimmed)
#define Yields(s, r, to)   (Keeps(yields) && s.term >= to.term && s.phase == sound && ForkOpen(s, r) && to.phase == sound && Behind(s, to) && !Behind(to, s))
#define Outranks           (peerShard.hollow || me.outbox.end + me.inbox.end + (_pid == EAST) > peerShard.outbox.end + peerShard.inbox.end)

// ShardState.Reconcile, of internal/core/shard/ownership.
mtype:verdict = { carryOn, confirm, mustRejoin, reseed, surrender, mustTakeOver }

#define Confirm     (me.waiting && !Reseeding(me) -> confirm : carryOn)
#define SurrenderTo (me.phase == surrendered && me.surrenderedTo == peerShard.term -> carryOn : surrender)
#define MeetSurrender ( \
	me.phase == undoing -> carryOn : ( \
	me.hollow || (me.phase == surrendered || Reseeding(me)) && !Outranks -> SurrenderTo : ( \
	peerShard.surrenderedTo == me.term -> mustTakeOver : carryOn)))
#define MeetRuler ( \
	peerShard.term > me.term && Intact && !me.hollow && Extends(peerShard.outbox, me.inbox) && \
	Needs(undo_floor, peerShard.forkOffset >= me.undoFloor) && peerShard.forkOffset >= me.salvagedAt -> mustRejoin : ( \
	peerShard.term == me.term && (Reseeding(me) || Intact && me.forkOffset == peerShard.forkOffset) -> Confirm : reseed))
#define Meet ( \
	peerShard.phase == surrendered -> MeetSurrender : ( \
	Yields(me, _pid, peerShard) -> surrender : ( \
	Yields(peerShard, 1 - _pid, me) -> carryOn : ( \
	peerShard.term >= me.term && ForkOpen(peerShard, 1 - _pid) -> MeetRuler : ( \
	me.phase == surrendered -> SurrenderTo : ( \
	peerShard.term > me.term || peerShard.term == me.term && (Reseeding(me) || !Reseeding(peerShard) && Lacks) -> surrender : Confirm))))))

#define giveUp(p) me.hollow = me.hollow || me.phase == undoing; me.phase = p

#define Seeds(r, survivor, s) (s.term == survivor.term && ForkOpen(survivor, r) && Readable(survivor))
#define Salvaging          (Seeds(_pid, me, peerShard) && peerShard.phase == salvaging)

// The writes that the peer shard's outbox still holds, and that this shard has neither applied nor filed.
#define Left(w) (w < written && token[w].origin != _pid && token[w].offset > peerShard.outbox.trimmed && \
	HasEntry(peerShard.outbox, token[w].incarnation, token[w].offset) && peerShard.outbox.at[token[w].offset].id == w && \
	!Has(me.marked, w) && !HasEntry(me.inbox, token[w].incarnation, token[w].offset) -> Bit(w) : 0)
#define Unsalvaged (Left(0) | Left(1))

active [2] proctype region() {
	byte i, j;
	do
	:: clients()
	:: receive(peerShard)
	:: undoStep()
	:: read()
	:: d_step {
		Writable && Head(me.outbox).incarnation != me.incarnation ->
		append(MARK); printf("%d announces its incarnation\n", _pid)
	}
	:: d_step {
		Meet != carryOn && Needs(undo_first, me.phase != undoing) ->
		i = Meet;
		if
		:: i == confirm      -> me.waiting = false; me.hollow = false; printf("%d is confirmed\n", _pid)
		:: i == mustRejoin   -> rejoin(peerShard); printf("%d rejoins\n", _pid)
		:: i == reseed       -> giveUp(salvaging); me.term = peerShard.term; me.forkOffset = peerShard.forkOffset; printf("%d must be re-seeded\n", _pid)
		:: i == surrender    -> giveUp(surrendered); me.surrenderedTo = peerShard.term; printf("%d surrenders\n", _pid)
		:: i == mustTakeOver ->
			j = Max(me.term, peerShard.term); takeOver(NextRound(j, _pid));
			printf("%d takes the shard over, with the fork offset at %d\n", _pid, me.forkOffset)
		fi;
		i = 0; j = 0
	}
	:: d_step {
		Salvaging && Unsalvaged != 0 ->
		j = Unsalvaged; assert((me.ledger & j) == 0);
		me.ledger = me.ledger | j; me.marked = me.marked | j; j = 0;
		if
		:: Keeps(log_salvage) -> append(MARK); me.salvagedAt = me.outbox.end
		:: else
		fi;
		printf("%d files what the other still holds past the fork offset\n", _pid)
	}
	:: d_step {
		Salvaging && Needs(salvage_first, Unsalvaged == 0) ->
		peerShard.phase = seeding;
		printf("%d sends its snapshot, which the other stages\n", _pid)
	}
	:: d_step {
		Seeds(1 - _pid, peerShard, me) && me.phase == seeding ->
		copyLog(me.outbox, peerShard.inbox); copyLog(me.inbox, peerShard.outbox); copyRecords(me, peerShard);
		me.phase = sound; me.waiting = false; me.hollow = false; me.undoFloor = me.outbox.end; me.salvagedAt = 0;
		westReseeded = westReseeded || _pid == WEST;
		incarnations++; me.incarnation = incarnations; append(MARK);
		printf("%d adopts the survivor's snapshot\n", _pid)
	}

	// Trimming, behind what the other region has or, past the budget, all that a deposed region lacks.
	:: d_step {
		!calm && !trimmed && Readable(me) && (ForkOpen(me, _pid) || peerShard.term == me.term && Extends(me.outbox, peerShard.inbox)) ->
		trimmed = true; me.undoFloor = (ForkOpen(me, _pid) -> me.outbox.end : peerShard.inbox.end);
		if
		:: ForkOpen(me, _pid) -> me.outbox.trimmed = me.undoFloor; gone = gone | me.writes & ~peerShard.writes
		:: else
		fi;
		printf("%d drops what it kept through entry %d\n", _pid, me.undoFloor)
	}
	:: d_step {
		!calm && me.outbox.trimmed < me.undoFloor && trimmed && Readable(me) && peerShard.term == me.term && peerShard.inbox.end >= me.undoFloor && Extends(me.outbox, peerShard.inbox) ->
		me.outbox.trimmed = me.undoFloor; printf("%d trims those entries too\n", _pid)
	}

	// East's disks go back. Without a copy, they go back to nothing.
	:: d_step { _pid == EAST && !calm && !copied && !restored -> copied = true; copyShard(shard[OLD], me); printf("East's disks are copied\n") }
	:: d_step {
		_pid == EAST && !calm && !restored ->
		peerShard.phase = (peerShard.phase == seeding -> salvaging : peerShard.phase); // the transfer breaks off
		restored = true; shard[OLD].hollow = shard[OLD].hollow || !copied;
		copyShard(me, shard[OLD]);
		for (i : 0 .. written - 1) { forgotten = forgotten | (token[i].origin == EAST && !Has(me.writes | me.ledger, i) -> Bit(i) : 0) }; i = 0;
		gone = gone | (Bit(written) - 1) & ~(me.writes | me.ledger | peerShard.writes | peerShard.ledger);
		me.waiting = Keeps(restart_waits) || me.hollow;
		incarnations++; me.incarnation = (Keeps(new_incarnation) -> incarnations : me.incarnation);
		printf("East restarts from old or empty disks\n")
	}
	:: d_step { !calm -> calm = true }
	:: atRest()
	od
}
