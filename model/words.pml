// An operator's word, always true, in a cluster whose witness may not hear of it. Regions freeze and
// thaw, take over with the vote or on a word, and are vouched for.
//
// Promise: no region holds a lease, or takes over with the vote, under a reign that the other has taken over
// from, and two rivals never hold leases at once.
// A word is true if the other region stays down until the survivor's wait has ended.
//
// votes.pml has the vote in detail; here it is cast and acted on in one step. The code is in internal/core/lease.

#include "rules.h"

#define TERMS 4

mtype:rule = {
	unbroken,        // a region extends only a presence that has not run out
	witness_lease,   // an absent region takes no lease from the witness
	own_lease,       // nor does it grant its own, even with the vote
	no_accusation,   // nor does it ask for the vote
	ruler_concedes,  // a ruler does not concede
	dated,           // the witness passes a concession on with its age
	vouch_ruler,     // a vouch stands in for the witness only at a ruler
	deposed_skips,   // a region that knows that it is deposed leaves a term out too
	absent_skips,    // an absent region leaves out more terms than one whose lease has only lapsed
	linger           // a deposed region concedes only once its leases have run out
}

// A reign is a number, greater if it outranks: the term, then East over West, then the reinstatement.
#define Reign(term, ruler) ((term) * 4 + (1 - (ruler)) * 2)
#define Term(reign)        ((reign) / 4)
#define Rules(reign, r)    ((reign) % 4 == (1 - (r)) * 2)
#define FIRST              (Reign(1, WEST) + 1)

typedef Region {
	byte reign = FIRST;
	bool voted, alone;
	bool down;
	bool present = true;
	bool waitingOut, onWord;
	bool wasAbsent;      // when it last took over on a word
	byte over;           // the latest reign under which its shards took over
	byte leased = FIRST; // the reign under which some node holds a lease, or 0
	bool accountedFor;   // the witness has a concession to pass on to it
}

Region region[2];
byte heard = FIRST; bool held[2]; // the witness: the best reign, and its vote
bool tied;                        // the earlier of two rivals had been down too, and the later does not outrank it

#define me        region[_pid]
#define other     region[1 - _pid]
#define Ruling    Rules(me.reign, _pid)
#define Lingers(c, r)  (Rules(c.reign, 1 - (r)) && c.leased != 0)
#define Concedes(c, r) (!c.down && Needs(ruler_concedes, !Rules(c.reign, r)) && Needs(linger, !Lingers(c, r)))
#define Missed    (!me.present && Keeps(absent_skips) -> 3 : (Rules(me.reign, 1 - _pid) -> Keeps(deposed_skips) : me.leased == 0))
#define MayLease  (!me.down && !Rules(me.reign, 1 - _pid))

#define report() heard = Max(heard, me.reign); held[_pid] = Ruling
#define adopt(r) \
	if \
	:: r > me.reign -> me.reign = r; me.voted = false; me.alone = false; me.waitingOut = false; me.onWord = false \
	:: else \
	fi

active [2] proctype directory() {
	do
	// Presence.
	:: d_step { me.present -> me.present = false; printf("%d's presence runs out\n", _pid) }
	:: d_step { !me.down && !Keeps(unbroken) -> me.present = true; printf("%d extends its presence\n", _pid) }
	:: d_step {
		!me.down && Concedes(other, 1 - _pid) ->
		me.present = true;
		if
		:: Keeps(ruler_concedes) -> adopt(other.reign)
		:: else
		fi;
		printf("the other region concedes to %d\n", _pid)
	}
	:: d_step {
		!me.down ->
		report(); other.accountedFor = other.accountedFor || Concedes(me, _pid);
		printf("the witness hears from %d\n", _pid)
	}
	:: d_step {
		!me.down ->
		adopt(heard); me.present = me.present || me.accountedFor;
		printf("%d hears the witness\n", _pid)
	}

	// Leases.
	:: d_step { me.leased != 0 -> me.leased = 0; printf("%d's lease lapses\n", _pid) }
	:: d_step {
		MayLease && Needs(witness_lease, me.present) && !held[1 - _pid] && me.reign >= heard ->
		report(); me.leased = me.reign;
		printf("the witness grants to %d\n", _pid)
	}
	:: d_step {
		MayLease && Needs(own_lease, me.present) && (me.voted || me.alone) ->
		me.leased = me.reign;
		printf("%d grants to itself\n", _pid)
	}

	// Reigns.
	:: d_step {
		!me.down && Needs(no_accusation, me.present) && !Ruling && !held[1 - _pid] && me.reign >= heard &&
		!Rules(me.reign, 1 - _pid) && Term(me.reign) < TERMS ->
		printf("%d begins term %d with the vote\n", _pid, Term(me.reign) + 1);
		assert(tied || me.reign >= other.over);
		me.reign = Reign(Term(me.reign) + 1, _pid); me.voted = true; me.waitingOut = true; held[_pid] = true
	}
	:: d_step {
		!me.down && other.down && !Ruling && Term(me.reign) < TERMS ->
		me.reign = Reign(Term(me.reign) + 1 + Missed, _pid); me.wasAbsent = !me.present;
		me.alone = true; me.present = true; me.waitingOut = true; me.onWord = true;
		tied = tied || other.reign > me.reign && other.wasAbsent;
		printf("%d is told that the other is down, and begins term %d\n", _pid, Term(me.reign))
	}
	:: d_step {
		!me.down && me.waitingOut ->
		me.waitingOut = false;
		// A vote stops the witness's grants, but not those of a region that grants to itself.
		other.leased = (me.onWord || !other.alone -> 0 : other.leased);
		other.present = other.present && !me.onWord;
		other.accountedFor = other.accountedFor && Needs(dated, !me.onWord);
		me.onWord = false;
		printf("%d's wait ends\n", _pid)
	}
	:: d_step { !me.down && Ruling && !me.waitingOut && me.leased == me.reign -> me.over = me.reign; printf("%d takes over\n", _pid) }
	:: d_step {
		!me.down && Ruling && me.over == me.reign && !other.down && other.reign == me.reign ->
		me.reign++; me.voted = false; me.alone = false;
		printf("%d reinstates the other\n", _pid)
	}
	:: d_step { !me.down && !other.down -> adopt(other.reign); printf("%d hears the other region\n", _pid) }
	:: d_step {
		!me.down && !Rules(other.reign, 1 - _pid) && other.reign <= me.reign && !Lingers(other, 1 - _pid) ->
		me.present = true; me.alone = Needs(vouch_ruler, Ruling);
		printf("an operator vouches for %d\n", _pid)
	}

	// Faults. A region that died is one that froze.
	:: d_step { !me.down && !me.onWord -> me.down = true; printf("%d freezes\n", _pid) }
	:: d_step { me.down && !other.onWord -> me.down = false; printf("%d resumes\n", _pid) }

	:: d_step { !tied && me.leased != 0 && me.leased < other.over -> printf("%d writes\n", _pid); assert(false) }
	:: d_step {
		me.leased != 0 && me.leased == me.over && other.leased != 0 && other.leased == other.over && !other.down ->
		printf("both write\n"); assert(false)
	}
	od
}
