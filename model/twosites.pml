// Two sites and no witness. Regions freeze, die and come back, the link comes and goes, and an
// operator fails over and vouches by hand, always truthfully.
//
// Promise: no region holds a lease under a term that the other has taken over from.

#include "rules.h"

#define TERMS 4

mtype:rule = {
	only_unlapsed,   // a region extends only a lease that has not lapsed
	survivor_too,       // the survivor as well: its decision starts one lease, and no more
	skip_term,       // a region whose lease has lapsed leaves a term out when it takes over
	wait_out,        // the survivor waits out one lease
	grant_term,      // a region grants nothing under a term below its own
	down_throughout, // the operator's word: the other region is down until the wait has ended
	true_vouch       // the operator's word: the other region has not taken over
}

typedef Region {
	byte term = 1;
	bool isSurvivor, waiting; // waiting for the other's last lease to run out
	byte over;            // the latest term under which its shards took over
	bool down;
	bool leased = true;
	byte leaseTerm = 1;
	bool early = true;    // the lease was asked for before the other's wait began
}

Region region[2];

#define me    region[_pid]
#define other region[1 - _pid]

inline lease() {
	me.leased = true; me.leaseTerm = me.term; me.early = !other.waiting
}

active [2] proctype directory() {
	do
	:: d_step {
		!me.down && (me.leased && me.leaseTerm == me.term || !Keeps(only_unlapsed) || me.isSurvivor && !Keeps(survivor_too)) ->
		lease();
		printf("%d extends its own lease\n", _pid)
	}
	:: d_step {
		!me.down && !other.down && !other.isSurvivor && Needs(grant_term, me.term >= other.term) ->
		lease();
		printf("%d is granted a lease\n", _pid)
	}
	:: d_step { me.leased -> me.leased = false; me.leaseTerm = 0; me.early = false; printf("%d's lease lapses\n", _pid) }
	:: d_step {
		!me.down && !other.down && other.term > me.term ->
		me.term = other.term; me.isSurvivor = false; me.waiting = false;
		me.leased = false; me.leaseTerm = 0; me.early = false;
		printf("%d learns of term %d\n", _pid, me.term)
	}

	// By hand. If both regions' leases had lapsed when each took over, neither can outrank the other.
	:: d_step {
		!me.down && !me.isSurvivor && other.down && me.term < TERMS && other.term <= me.term + 1 ->
		me.term = me.term + (!me.leased && Keeps(skip_term) -> 2 : 1); me.isSurvivor = true; me.waiting = true;
		other.early = other.leased;
		lease();
		printf("%d is told that the other is down, and begins term %d\n", _pid, me.term)
	}
	:: d_step {
		!me.down && me.waiting ->
		me.waiting = false; me.over = me.term;
		if
		:: other.early && Keeps(wait_out) -> other.leased = false; other.leaseTerm = 0; other.early = false
		:: else
		fi;
		printf("%d takes over\n", _pid)
	}
	:: d_step {
		!me.down && me.isSurvivor && !me.waiting && !other.down && me.term > other.over ->
		me.isSurvivor = false;
		printf("%d reinstates the other\n", _pid)
	}
	:: d_step {
		!me.down && Needs(true_vouch, other.term <= me.term && !other.isSurvivor) ->
		lease();
		printf("an operator vouches for %d\n", _pid)
	}

	// Faults. A region that died is one that froze and whose lease lapsed.
	:: d_step { !me.down && !me.waiting -> me.down = true; printf("%d freezes\n", _pid) }
	:: d_step { me.down && Needs(down_throughout, !other.waiting) -> me.down = false; printf("%d resumes\n", _pid) }

	// Two takeovers in one term are as bad: neither has raised its epochs past the other's.
	:: d_step { !me.down && me.leased && me.leaseTerm < other.over + me.isSurvivor -> printf("%d writes\n", _pid); assert(false) }
	od
}
