// Directories that are behind their shards. Each region has a directory and one shard, which talk to the other region
// separately. A directory may forget a takeover that the other never heard of, and that the shards have been through.
// Takeovers have the witness's vote, or rest on a true word: one before that and one after.
// A node of East may sleep between a commit and its answer.
//
// Promise: no stranded write is acknowledged. A new writer's epoch is above the last one's.
// And when one region stays down, the other comes to own the tenant.
//
// words.pml shows that a region has no lease while the other rules on a word or has a later failover term, which is taken for granted here.
// The date in the term of a recovery is worth no epochs, and is left out.
// Shards forget nothing, since one that does is re-seeded; epoch_bumps.pml has the takeover that no shard remembers. The code is in internal/core/region/lease/takeover.go,
// internal/core/region/lease/skip.go, internal/core/region/failover/takeover.go and internal/core/frontdoor/router/fence.go.

#include "rules.h"

#define TAKEOVERS 3

mtype:rule = {
	retake,      // a survivor whose shard is at or past its term takes over again
	skip_again,  // and it leaves out as many terms as it did the first time
	recount,     // a takeover that left out terms is not for a shard that is past the term that they were counted from
	carried_out, // and no shard writes under it until it has carried out that very takeover, whatever its term
	same_lease   // a write is acknowledged only under the lease that it was proposed under
}

// A failover term is a number, greater if it outranks: the term, then East over West, then the reinstatement.
#define FailoverTerm(term, survivor) ((term) * 4 + (1 - (survivor)) * 2)
#define Term(failoverTerm)        ((failoverTerm) / 4)
#define Rules(failoverTerm, r)    ((failoverTerm) % 4 == (1 - (r)) * 2)
#define FIRST              (FailoverTerm(1, WEST) + 1)

typedef Region {
	byte failoverTerm = FIRST;
	byte known;         // the highest term that its directory knows any shard to have
	byte skipped;       // how many terms its takeover left out
	bool done;          // the shard has carried it out, and not just a forgotten one of the same term
	bool waiting;       // the directory has restarted, and is not yet confirmed
	bool waitingOut, onWord;
	bool alone;         // its takeover rests on a word
	bool absent;        // it was down when the other was told so, and has had no lease since
	bool down, holds = true;
	byte shard = FIRST; // the failover term that the shard last took over or rejoined under
	bool owner;         // of the tenant, as this shard has it
	byte epoch = 1;
}

Region region[2];
byte takeovers, lastEpoch = 1; bool lastWriter, forgotten, wordGiven, calm;
byte asleep; bool lapsed, stranded; byte floor; // East's node: the term of its write, and what it knows

#define me       region[_pid]
#define other    region[1 - _pid]
#define Up       (!me.down && !me.waiting)
#define BothUp   (!me.down && !other.down)
#define IsSurvivor   Rules(me.failoverTerm, _pid)
#define OldLeaseExpired     (Up && IsSurvivor && !me.waitingOut)
#define Passed   (Keeps(recount) && me.skipped && Term(me.shard) > Term(me.failoverTerm) - 1 - me.skipped)
#define Fenced   (Keeps(carried_out) && me.skipped && !me.done)
#define Ignored  (me.shard > me.failoverTerm || me.shard == me.failoverTerm && (me.owner != _pid || Fenced) || me.shard < me.failoverTerm && Passed)
#define MayLease (Up && !Rules(me.failoverTerm, 1 - _pid) && me.failoverTerm >= other.failoverTerm && (IsSurvivor || !other.waiting) && \
	!(other.alone && Rules(other.failoverTerm, 1 - _pid)))
#define Missed   (Max(Term(me.failoverTerm), Term(me.shard) + 1) - Term(me.shard) - 1)
#define Floor    (IsSurvivor -> (me.skipped -> Term(me.failoverTerm) - 1 : 0) : Term(me.failoverTerm))
#define Settled  (me.shard == other.shard && me.owner == other.owner)

#define lapse(r) region[r].holds = false; lapsed = lapsed || r == EAST && asleep != 0

inline decide() {
	me.done = false;
	me.failoverTerm = FailoverTerm(Max(Term(me.failoverTerm), me.known) + 1 + me.skipped, _pid);
	me.waitingOut = true; floor = (_pid == EAST && asleep != 0 && me.skipped -> Term(me.failoverTerm) - 1 : floor);
	printf("%d begins term %d\n", _pid, Term(me.failoverTerm))
}

active [2] proctype directory() {
	do
	// What the directories know. No promise rests on it, but it saves most second takeovers.
	:: d_step {
		!me.down && me.known < Term(me.shard) ->
		me.known = Term(me.shard);
		printf("%d's shard reports term %d\n", _pid, me.known)
	}
	:: d_step {
		!calm && BothUp ->
		if
		:: other.failoverTerm > me.failoverTerm -> me.failoverTerm = other.failoverTerm; me.waitingOut = false; me.onWord = false; me.skipped = 0; me.done = false
		:: else
		fi;
		if
		:: Rules(me.failoverTerm, 1 - _pid) -> lapse(_pid); floor = (_pid == EAST && asleep != 0 -> Term(me.failoverTerm) : floor)
		:: else
		fi;
		me.known = Max(me.known, other.known); me.waiting = false;
		printf("%d's directory hears the other\n", _pid)
	}

	// Leases and takeovers.
	:: d_step { !me.holds && MayLease -> me.holds = true; me.absent = false; printf("%d has a lease\n", _pid) }
	:: d_step { !calm && me.holds -> lapse(_pid); printf("%d's lease lapses\n", _pid) }
	:: d_step {
		MayLease && !IsSurvivor && takeovers < TAKEOVERS && (!calm || other.down) ->
		printf("%d has the witness's vote\n", _pid);
		takeovers++; me.alone = false; me.skipped = 0; decide()
	}
	:: d_step {
		!calm && Up && other.down && !IsSurvivor && !wordGiven && takeovers < TAKEOVERS ->
		printf("%d is told that the other is down\n", _pid);
		takeovers++; wordGiven = true; me.onWord = true; me.alone = true; other.absent = true;
		me.skipped = (me.absent -> 3 : !me.holds || other.failoverTerm > me.failoverTerm); decide()
	}
	:: d_step {
		Keeps(retake) && OldLeaseExpired && Ignored && me.known >= Term(me.shard) && me.holds && Term(me.failoverTerm) < 24 ->
		printf("%d finds that its shard has ignored the takeover\n", _pid);
		me.skipped = (Keeps(skip_again) -> me.skipped : 0); decide()
	}
	:: d_step {
		!me.down && me.waitingOut ->
		printf("%d's wait ends\n", _pid);
		if
		:: me.onWord || !Rules(other.failoverTerm, 1 - _pid) -> lapse(1 - _pid) // a survivor grants its own lease unless it is down
		:: else
		fi;
		me.waitingOut = false; me.onWord = false
	}
	:: d_step {
		!calm && OldLeaseExpired && BothUp && Settled && me.shard == me.failoverTerm && other.failoverTerm == me.failoverTerm ->
		me.failoverTerm++; me.skipped = 0;
		printf("%d reinstates the other\n", _pid)
	}

	// Shards.
	:: d_step {
		OldLeaseExpired && me.holds && me.failoverTerm > me.shard && !Passed ->
		me.epoch = me.epoch + (me.owner == _pid && Missed == 0 -> 0 : 1 + Missed); me.done = true;
		me.shard = me.failoverTerm; me.owner = _pid; stranded = stranded || _pid == WEST && asleep != 0;
		printf("%d's shard takes over\n", _pid)
	}
	:: d_step {
		BothUp && other.shard > me.shard ->
		me.shard = other.shard; me.owner = other.owner; me.epoch = other.epoch;
		printf("%d's shard rejoins\n", _pid)
	}
	:: d_step {
		!calm && Up && me.holds && me.owner == _pid && Term(me.shard) >= Floor && !Fenced ->
		printf("%d writes under epoch %d\n", _pid, me.epoch);
		assert(me.epoch > lastEpoch || me.epoch == lastEpoch && lastWriter == _pid);
		lastEpoch = me.epoch; lastWriter = _pid
	}

	// The node that sleeps.
	:: d_step {
		!calm && _pid == EAST && takeovers == 0 && asleep == 0 && Up && me.holds && me.owner == EAST ->
		asleep = Term(me.shard);
		printf("a node of %d commits a write, and sleeps\n", _pid)
	}
	:: d_step {
		_pid == EAST && asleep != 0 && stranded && !me.down && me.holds && asleep >= floor && Needs(same_lease, !lapsed) ->
		printf("the node wakes, and acknowledges a stranded write\n");
		assert(false)
	}

	// Faults. A region that died is one that froze.
	:: d_step { !calm && !me.down && !me.onWord -> me.down = true; printf("%d freezes\n", _pid) }
	:: d_step { !calm && me.down && !other.onWord -> me.down = false; printf("%d resumes\n", _pid) }
	:: d_step {
		!calm && !forgotten && IsSurvivor && me.shard == me.failoverTerm && Settled ->
		printf("%d's directory loses its disks\n", _pid);
		wordGiven = false; me.skipped = 0; forgotten = true; me.failoverTerm = FIRST; me.known = 0; me.waiting = true; me.waitingOut = false; lapse(_pid)
	}

	// Progress.
	:: d_step { !calm && MayLease && IsSurvivor && other.down -> calm = true; printf("faults stop, with %d alone\n", _pid) }
	:: d_step { timeout && !me.down && me.owner != _pid -> printf("the tenant has no writer\n"); assert(false) }
	od
}
