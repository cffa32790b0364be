// A witness that restarts. Its boots overlap, as when the old process was only paused, and their
// registrations, grants and votes arrive late and in any order.
//
// Promise: no region holds a lease once the other's takeover is in effect.

#include "rules.h"

#define BOOTS 3

mtype:rule = {
	swap,            // a boot registers by compare-and-swap
	read_both,       // it reads both directories before it swaps at either
	register_both,   // it neither grants nor votes until both have it
	read_decisions,  // it takes up the vote behind a decision that it finds
	vote_boot,       // a vote from another boot is refused
	grant_boot,      // a grant from another boot is refused
	asker_reads      // the asker learns which boot to trust by a quorum read
}

#define NOBODY 2
#define UNREAD 255

typedef Directory {
	byte trusts;       // the registered boot
	byte trusted = 1;  // every boot that ever was: a stale leader may believe in any
	bool isSurvivor, oldLeaseExpired;
	bool asking, leased;
	byte accepts;      // the boot whose grant the asker will take
	bool early;        // the lease was asked for before the other region's wait began
}

typedef BootID {
	byte read[2] = UNREAD;
	bool registered[2];
	byte votesFor = NOBODY;
}

Directory dir[2];
BootID bootID[BOOTS + 1];

#define Working(l) (Keeps(register_both) -> \
	bootID[l].registered[EAST] && bootID[l].registered[WEST] : bootID[l].registered[EAST] || bootID[l].registered[WEST])

proctype witness(byte l) {
	byte r;
	do
	:: atomic {
		select(r : EAST .. WEST);
		if
		:: bootID[l].read[r] == UNREAD ->
			bootID[l].read[r] = dir[r].trusts;
			printf("bootID %d reads directory %d\n", l, r)
		:: bootID[l].read[r] != UNREAD && !bootID[l].registered[r] &&
		   Needs(read_both, bootID[l].read[1 - r] != UNREAD) && Needs(swap, bootID[l].read[r] == dir[r].trusts) ->
			bootID[l].registered[r] = true;
			dir[r].trusts = l; dir[r].trusted = dir[r].trusted | Bit(l);
			bootID[l].votesFor = (dir[r].isSurvivor && Keeps(read_decisions) -> r : bootID[l].votesFor);
			printf("bootID %d registers with directory %d\n", l, r)
		:: Working(l) && bootID[l].votesFor == NOBODY ->
			bootID[l].votesFor = r;
			printf("bootID %d votes for %d\n", l, r)
		:: Working(l) && dir[r].asking && bootID[l].votesFor != 1 - r && Needs(grant_boot, dir[r].accepts == l) ->
			dir[r].leased = true;
			printf("bootID %d grants to %d\n", l, r)
		:: true
		fi;
		r = 0
	}
	od
}

proctype region(byte r) {
	byte l;
	do
	:: atomic {
		select(l : 1 .. BOOTS);
		if
		:: (Keeps(asker_reads) -> dir[r].trusts == l : Has(dir[r].trusted, l)) ->
			dir[r].asking = true; dir[r].leased = false; dir[r].accepts = l; dir[r].early = !dir[1 - r].isSurvivor;
			printf("%d asks for a lease, trusting bootID %d\n", r, l)
		:: !dir[r].isSurvivor && Working(l) && bootID[l].votesFor == r && Needs(vote_boot, dir[r].trusts == l) ->
			dir[r].isSurvivor = true;
			printf("%d decides on the vote of bootID %d\n", r, l)
		:: true
		fi;
		dir[r].trusted = (Keeps(asker_reads) -> 0 : dir[r].trusted);
		l = 0
	}
	:: d_step {
		dir[r].isSurvivor && !dir[r].oldLeaseExpired ->
		dir[r].oldLeaseExpired = true;
		if
		:: dir[1 - r].early -> dir[1 - r].asking = false; dir[1 - r].leased = false
		:: else
		fi;
		printf("%d's wait ends\n", r)
	}
	:: d_step { dir[r].leased && dir[1 - r].oldLeaseExpired -> printf("%d writes\n", r); assert(false) }
	od
}

init {
	byte l;
	atomic {
		run region(EAST); run region(WEST);
		for (l : 1 .. BOOTS) { run witness(l) }
	}
}
