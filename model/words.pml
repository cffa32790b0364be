// An operator's word, always true, which the witness records unless it was stopped. Regions freeze and thaw, take
// over with the vote or on a word, and are vouched for. A restart on disks that are proved current is a freeze.
//
// Promise: no region holds a lease, or takes over with the vote, under a failover term that the other has taken over
// from, and two rivals never hold leases at once.
// A word is true if the other region stays down until the survivor's wait has ended. The witness counts as stopped if
// it has restarted since that region went down. One that is dead is the same as a new boot that has yet to hear anything.
//
// votes.pml has attempts, late asks and old disks, and boots.pml has overlapping boots. The code is in internal/core/region/lease
// and internal/core/region/witness.

#include "rules.h"

#define TERMS 4

mtype:rule = {
	unbroken,        // a region extends only a continuous uptime that has not run out
	own_lease,       // an absent region does not grant its own lease, even with the vote
	absent_vote,     // nor does it take over with a vote that it had before
	recorded,        // a word needs the witness's vote, unless the witness was stopped
	neither,         // the witness grants nothing against a vote, even to a region that has one too
	new_boot,        // nor until both regions have registered its boot
	granting_vote,   // a vote stands in for a word only if it came with a grant
	survivor_concedes,  // a survivor does not concede
	vouch_survivor,     // a vouch stands in for the witness only at a survivor
	deposed_skips,   // a region that knows that it is deposed leaves a term out too
	absent_skips,    // an absent region leaves out more terms than one whose lease has only lapsed
	linger,          // a deposed region concedes only once its leases have run out
	witness_linger   // and until then the witness grants nothing to its rival
}

// A failover term is a number, greater if it outranks: the term, then East over West, then the reinstatement.
#define FailoverTerm(term, survivor) ((term) * 4 + (1 - (survivor)) * 2)
#define Term(failoverTerm)        ((failoverTerm) / 4)
#define Rules(failoverTerm, r)    ((failoverTerm) % 4 == (1 - (r)) * 2)
#define FIRST              (FailoverTerm(1, WEST) + 1)

mtype:vote = { bare, granting } // a vote that came with a grant, or without one
mtype:bootID = { unread, read, registered }

typedef Region {
	byte failoverTerm = FIRST;
	bool voted, alone;
	bool down;
	bool present = true;
	bool waitingOut, onWord;
	bool wasAbsent;      // when it last took over on a word
	byte over;           // the latest failover term under which its shards took over
	byte leased = FIRST; // the failover term under which some node holds a lease, or 0
	mtype:vote vote;     // what it has heard from the witness, and has neither used nor given up
	bool outlived;       // the witness has restarted since it went down
}

typedef Side { mtype:bootID bootID = registered; bool held, lingers }

Region region[2];
byte heard = FIRST; Side side[2]; // the witness: the best failover term, and what it knows of each region
bool restarted;
bool tied;                        // the earlier of two rivals had been down too, and the later does not outrank it

#define me        region[_pid]
#define other     region[1 - _pid]
#define IsSurvivor    Rules(me.failoverTerm, _pid)
#define Lingers(c, r)  (Rules(c.failoverTerm, 1 - (r)) && c.leased != 0)
#define Concedes(c, r) (!c.down && Needs(survivor_concedes, !Rules(c.failoverTerm, r)) && Needs(linger, !Lingers(c, r)))
#define Missed    (!me.present && Keeps(absent_skips) -> 3 : (Rules(me.failoverTerm, 1 - _pid) -> Keeps(deposed_skips) : me.leased == 0))
#define MayLease  (!me.down && !Rules(me.failoverTerm, 1 - _pid))

#define mine      side[_pid]
#define theirs    side[1 - _pid]
#define Active    (mine.bootID == registered && theirs.bootID == registered)
#define Grants    (MayLease && Needs(new_boot, Active) && me.failoverTerm >= heard && \
	(!theirs.held || mine.held && !Keeps(neither)) && Needs(witness_linger, !theirs.lingers))

#define report() heard = Max(heard, me.failoverTerm); mine.held = IsSurvivor || mine.held && me.vote != 0; mine.lingers = Lingers(me, _pid)
#define grant()  me.leased = me.failoverTerm; me.present = true
#define lapse(r) region[r].leased = 0; side[r].lingers = false
#define adopt(r) \
	if \
	:: r > me.failoverTerm -> me.failoverTerm = r; me.vote = 0; me.voted = false; me.alone = false; me.waitingOut = false; me.onWord = false \
	:: else \
	fi

active [2] proctype directory() {
	do
	// Continuous uptime.
	:: d_step { me.present -> me.present = false; printf("%d's continuousUptime runs out\n", _pid) }
	:: d_step { !me.down && !Keeps(unbroken) -> me.present = true; printf("%d extends its continuousUptime\n", _pid) }
	:: d_step {
		!me.down && Concedes(other, 1 - _pid) ->
		me.present = true;
		if
		:: Keeps(survivor_concedes) -> adopt(other.failoverTerm)
		:: else
		fi;
		printf("the other region concedes to %d\n", _pid)
	}
	:: d_step {
		!me.down ->
		mine.bootID = (mine.bootID == unread -> read : (theirs.bootID == unread -> mine.bootID : registered));
		me.vote = (mine.bootID == registered && !mine.held -> 0 : me.vote);
		report();
		printf("the witness hears from %d\n", _pid)
	}
	:: d_step { !me.down -> adopt(heard); printf("%d hears the witness\n", _pid) }

	// Leases.
	:: d_step { me.leased != 0 -> lapse(_pid); printf("%d's lease lapses\n", _pid) }
	:: d_step { Grants -> report(); grant(); printf("the witness grants to %d\n", _pid) }
	:: d_step {
		MayLease && Needs(own_lease, me.present) && (me.voted || me.alone) ->
		me.leased = me.failoverTerm;
		printf("%d grants to itself\n", _pid)
	}

	// Votes.
	:: d_step {
		Grants && Active ->
		report(); grant(); mine.held = true; me.vote = (IsSurvivor -> 0 : granting); me.voted = IsSurvivor; me.alone = false;
		printf("the witness grants to %d, and votes for it\n", _pid)
	}
	:: d_step {
		!me.down && other.down && !IsSurvivor && Active && me.failoverTerm >= heard && !Grants ->
		report(); mine.held = true; me.vote = bare;
		printf("the witness records %d's word\n", _pid)
	}
	:: d_step { !me.down && me.vote != 0 -> me.vote = 0; printf("%d gives its vote up\n", _pid) }

	// Failover terms.
	:: d_step {
		!me.down && me.vote != 0 && Needs(granting_vote, me.vote == granting) && Needs(absent_vote, me.present) && Term(me.failoverTerm) < TERMS ->
		printf("%d begins term %d with the vote\n", _pid, Term(me.failoverTerm) + 1);
		assert(tied || me.failoverTerm >= other.over);
		me.failoverTerm = FailoverTerm(Term(me.failoverTerm) + 1, _pid); me.voted = true; me.waitingOut = true; me.vote = 0
	}
	:: d_step {
		!me.down && other.down && !IsSurvivor && Needs(recorded, me.vote != 0 || other.outlived) && Term(me.failoverTerm) < TERMS ->
		me.failoverTerm = FailoverTerm(Term(me.failoverTerm) + 1 + Missed, _pid); me.wasAbsent = !me.present;
		me.alone = true; me.present = true; me.waitingOut = true; me.onWord = true; me.vote = 0;
		tied = tied || other.failoverTerm > me.failoverTerm && other.wasAbsent;
		printf("%d is told that the other is down, and begins term %d\n", _pid, Term(me.failoverTerm))
	}
	:: d_step {
		!me.down && me.waitingOut ->
		me.waitingOut = false;
		// A vote stops the witness's grants, but not those of a region that grants to itself.
		if
		:: me.onWord || !other.alone && !other.voted -> lapse(1 - _pid)
		:: else
		fi;
		other.present = other.present && !me.onWord;
		me.onWord = false;
		printf("%d's wait ends\n", _pid)
	}
	:: d_step { !me.down && IsSurvivor && !me.waitingOut && me.leased == me.failoverTerm -> me.over = me.failoverTerm; printf("%d takes over\n", _pid) }
	:: d_step {
		!me.down && IsSurvivor && me.over == me.failoverTerm && !other.down && other.failoverTerm == me.failoverTerm ->
		me.failoverTerm++; me.voted = false; me.alone = false;
		printf("%d reinstates the other\n", _pid)
	}
	:: d_step { !me.down && !other.down -> adopt(other.failoverTerm); printf("%d hears the other region\n", _pid) }
	:: d_step {
		!me.down && !Rules(other.failoverTerm, 1 - _pid) && other.failoverTerm <= me.failoverTerm && !Lingers(other, 1 - _pid) ->
		me.present = true; me.alone = Needs(vouch_survivor, IsSurvivor);
		printf("an operator vouches for %d\n", _pid)
	}

	// Faults. A region that died is one that froze.
	:: d_step { !me.down && !me.onWord -> me.down = true; printf("%d freezes\n", _pid) }
	:: d_step { me.down && !other.onWord -> me.down = false; me.outlived = false; printf("%d resumes\n", _pid) }
	:: d_step {
		!restarted && other.down ->
		restarted = true; other.outlived = true; me.outlived = me.down; heard = FIRST;
		mine.bootID = unread; mine.held = false; mine.lingers = false; theirs.bootID = unread; theirs.held = false; theirs.lingers = false;
		printf("the witness restarts\n")
	}

	:: d_step { !tied && me.leased != 0 && me.leased < other.over -> printf("%d writes\n", _pid); assert(false) }
	:: d_step {
		me.leased != 0 && me.leased == me.over && other.leased != 0 && other.leased == other.over && !other.down ->
		printf("both write\n"); assert(false)
	}
	od
}
