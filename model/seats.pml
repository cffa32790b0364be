// Between two sites, East moves its directory among five machines, and West records where it is. Some of those machines then
// start on empty disks and found East again. West may come back on old disks. Every message may be lost.
//
// Promise: West never deals with the second founding while the first has a quorum and grants its own lease.
//
// The code is in internal/core/region/lease/seats.go and founding.go.

#include "rules.h"

mtype:rule = {
	known_seats, // East grants itself no lease if it has a quorum beyond the seats that West is known to have recorded
	told_seats,  // or beyond those that it has told of, and had no answer for
	one_at_once, // and it tells of no others until that answer has come
	all_seats,   // West takes a founding on empty disks only if it has every recorded seat
	old_record   // and not while its own disks may be old
}

// A set of machines has a bit for each.
#define Count(set)         (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define QuorumBeyond(set)  (Count(seats & ~(set)) >= 2)

byte seats = 7, known = 7, told = 7; // East's
byte recorded = 7, copied = 7;       // West's, and a copy of its disks
bool waits;                          // West, to be confirmed
byte emptied;

active proctype regions() {
	byte set;
	do
	:: atomic {
		emptied == 0 -> select(set : 0 .. 31);
		if
		:: Count(set) == 3 && Count(set & seats) == 2 -> seats = set; printf("East moves to %d\n", seats)
		:: Count(set) >= 3 -> emptied = set; printf("East is founded again on %d\n", emptied)
		:: else
		fi;
		set = 0
	}
	:: d_step { Needs(one_at_once, told == known) -> told = seats; printf("East begins to tell of %d\n", told) }
	:: d_step { recorded = told; waits = false; printf("West records %d\n", recorded) }
	:: d_step { recorded == told && !waits -> known = told; printf("East hears that\n") }
	:: d_step { !waits -> copied = recorded; printf("West's disks are copied\n") }
	:: d_step { recorded = copied; waits = true; printf("West comes back on that copy\n") }
	:: d_step {
		Count(recorded & emptied) >= 2 && Needs(all_seats, (recorded & ~emptied) == 0) && Needs(old_record, !waits) &&
		QuorumBeyond(emptied) && Needs(known_seats, !QuorumBeyond(known)) && Needs(told_seats, !QuorumBeyond(told)) ->
		printf("West re-seeds the second founding, and the first writes\n"); assert(false)
	}
	od
}
