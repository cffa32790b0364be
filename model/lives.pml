// A witness that restarts. Its lives overlap, as when the old process was only paused, and their
// registrations, grants and votes arrive late and in any order.
//
// Promise: no region holds a lease once the other's takeover is ripe.

#include "rules.h"

#define LIVES 3

mtype:rule = {
	swap,            // a life registers by compare-and-swap
	read_both,       // it reads both directories before it swaps at either
	register_both,   // it neither grants nor votes until both have it
	read_decisions,  // it takes up the vote behind a decision that it finds
	vote_life,       // a vote from another life is refused
	grant_life,      // a grant from another life is refused
	asker_reads      // the asker learns which life to trust by a quorum read
}

#define NOBODY 2
#define UNREAD 255

typedef Directory {
	byte trusts;       // the registered life
	byte trusted = 1;  // every life that ever was: a stale leader may believe in any
	bool ruling, ripe;
	bool asking, leased;
	byte accepts;      // the life whose grant the asker will take
	bool early;        // the lease was asked for before the other region's wait began
}

typedef Life {
	byte read[2] = UNREAD;
	bool registered[2];
	byte votesFor = NOBODY;
}

Directory dir[2];
Life life[LIVES + 1];

#define Working(l) (Keeps(register_both) -> \
	life[l].registered[EAST] && life[l].registered[WEST] : life[l].registered[EAST] || life[l].registered[WEST])

proctype witness(byte l) {
	byte r;
	do
	:: atomic {
		select(r : EAST .. WEST);
		if
		:: life[l].read[r] == UNREAD ->
			life[l].read[r] = dir[r].trusts;
			printf("life %d reads directory %d\n", l, r)
		:: life[l].read[r] != UNREAD && !life[l].registered[r] &&
		   Needs(read_both, life[l].read[1 - r] != UNREAD) && Needs(swap, life[l].read[r] == dir[r].trusts) ->
			life[l].registered[r] = true;
			dir[r].trusts = l; dir[r].trusted = dir[r].trusted | Bit(l);
			life[l].votesFor = (dir[r].ruling && Keeps(read_decisions) -> r : life[l].votesFor);
			printf("life %d registers with directory %d\n", l, r)
		:: Working(l) && life[l].votesFor == NOBODY ->
			life[l].votesFor = r;
			printf("life %d votes for %d\n", l, r)
		:: Working(l) && dir[r].asking && life[l].votesFor != 1 - r && Needs(grant_life, dir[r].accepts == l) ->
			dir[r].leased = true;
			printf("life %d grants to %d\n", l, r)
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
		select(l : 1 .. LIVES);
		if
		:: (Keeps(asker_reads) -> dir[r].trusts == l : Has(dir[r].trusted, l)) ->
			dir[r].asking = true; dir[r].leased = false; dir[r].accepts = l; dir[r].early = !dir[1 - r].ruling;
			printf("%d asks for a lease, trusting life %d\n", r, l)
		:: !dir[r].ruling && Working(l) && life[l].votesFor == r && Needs(vote_life, dir[r].trusts == l) ->
			dir[r].ruling = true;
			printf("%d decides on the vote of life %d\n", r, l)
		:: true
		fi;
		dir[r].trusted = (Keeps(asker_reads) -> 0 : dir[r].trusted);
		l = 0
	}
	:: d_step {
		dir[r].ruling && !dir[r].ripe ->
		dir[r].ripe = true;
		if
		:: dir[1 - r].early -> dir[1 - r].asking = false; dir[1 - r].leased = false
		:: else
		fi;
		printf("%d's wait ends\n", r)
	}
	:: d_step { dir[r].leased && dir[1 - r].ripe -> printf("%d writes\n", r); assert(false) }
	od
}

init {
	byte l;
	atomic {
		run region(EAST); run region(WEST);
		for (l : 1 .. LIVES) { run witness(l) }
	}
}
