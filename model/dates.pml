// Two regions take over from each other in turn, and neither hears of the other's takeovers. One may do so from old records.
// They then meet after a loss of disks, and agree an epoch bump.
//
// Promise: each write of a tenant is under a higher epoch than the last.
//
// The orders' dates are right. Disks that are older than an epoch bump are left out: no design keeps the promise for them
// (bug 33 in journal/bugs). The code is in internal/core/region/lease/skip.go and internal/core/shard/raise.go.

#include "rules.h"

#define TAKEOVERS 4
#define OLD       4    // epochsOfOldRecords
#define TERM      7    // epochsPerTerm
#define APART     3    // how far the date goes on between two takeovers, at least
#define BUMP      1000

mtype:rule = {
	dated,      // a region that has been down leaves out every term up to its order's date, and not a fixed number
	lapsed,     // one that was only cut off leaves out one
	every_term, // each term that is left out is worth more than a takeover from old records
	wide_bump   // an epoch bump is worth more than all the terms
}

int term[2], epoch[2], last, today = 2 * APART;
byte takeovers, writer;
bool bumped;

inline takeOver(r, skipped, old) {
	epoch[r] = epoch[r] + skipped * (Keeps(every_term) -> TERM : 1) + old * OLD + 1;
	term[r] = term[r] + skipped + 1;
	printf("%d takes over in term %d, and writes under epoch %d\n", r, term[r], epoch[r]);
	assert(epoch[r] > last);
	last = epoch[r]; writer = r; takeovers++; today = today + APART
}

#define UntilDate(r) (Keeps(dated) -> today - term[r] - 1 : 2)
#define Width        (Keeps(wide_bump) -> BUMP : 2 * TERM)

active proctype regions() {
	byte r; bool old; int leftOut;
	do
	:: !bumped && takeovers < TAKEOVERS ->
		if :: r = EAST :: r = WEST fi;
		if :: old = false :: old = true fi;
		if
		:: d_step { takeovers == 0 -> printf("%d has the witness's vote\n", r); takeOver(r, 0, old) }
		:: d_step { takeovers == 1 && term[writer] == 1 && r != writer -> printf("%d was cut off\n", r); takeOver(r, Keeps(lapsed), old) }
		:: d_step { printf("%d has been down\n", r); leftOut = UntilDate(r); takeOver(r, leftOut, old) }
		fi
	:: d_step {
		!bumped ->
		bumped = true; printf("%d loses its disks, and the other raises the tenant\n", writer);
		assert(epoch[1 - writer] + (epoch[1 - writer] < Width -> Width : 0) > last)
	}
	od
}
