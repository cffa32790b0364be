// There is a witness. East moves its directory, and its former machines then start on copies of their disks from before that.
// West may come back on such copies too. Every message may be lost, and the witness runs throughout.
//
// Promise: the copies are never confirmed while the first East holds a lease, and it gets none afterwards.
//
// The code is in internal/core/region/lease/seats.go and blackout.go, and in internal/core/region/witness/boot.go.

#include "rules.h"

mtype:rule = {
	unseen,       // East takes no lease, not even the witness's, until West has recorded its move
	noted,        // as the survivor it grants itself none until the witness has noted the move too
	stranger,     // West does not confirm the copies once it has recorded the move
	asks_witness, // two directories that wait deal with each other only if the witness last saw East on the former machines
	held,         // the witness notes and serves no move while West waits
	forgotten,    // nor an East on other machines than the one that West deals with
	wait_out      // the copies wait out any lease from before they started
}

bool moved, known, isSurvivor, leased = true; // the first East
bool copied, waitedOut, cleared, confirmed;   // the copies
bool recorded, waits;                         // West
bool hasMove, waited, namesCopies;            // the witness

#define MayHold  (!moved || Needs(unseen, known))
#define Served   (Needs(forgotten, !namesCopies) && Needs(held, !waited || hasMove))

bool early = true; // the lease is from before the copies started

active proctype regions() {
	do
	:: d_step { !moved -> moved = true; printf("East moves\n") }
	:: d_step { moved && !copied -> recorded = true; waits = false; printf("West records that\n") }
	:: d_step { recorded -> known = true; printf("East hears that it has\n") }
	:: d_step { !isSurvivor && !copied -> isSurvivor = true; printf("East takes over\n") }

	:: d_step { !moved -> leased = true; printf("East's lease is renewed\n") }
	:: d_step { moved && Served -> hasMove = true; leased = leased || MayHold; early = early && !(copied && MayHold); printf("the witness serves the first East\n") }
	:: d_step { moved && isSurvivor && MayHold && Needs(noted, hasMove) -> leased = true; early = !copied; printf("it grants its own lease\n") }
	:: d_step { leased -> leased = false; printf("its lease runs out\n") }

	:: d_step { !copied -> recorded = false; waits = true; printf("West comes back on old disks\n") }
	:: d_step { moved && !copied -> copied = true; early = true; printf("the copies start\n") }
	:: d_step { copied && (!leased || !early) -> waitedOut = true; printf("they have waited for a lease's length\n") }
	:: d_step { copied && waits && !confirmed -> waited = true; cleared = !hasMove; printf("the witness tells West where it last saw East\n") }
	:: d_step {
		copied && !confirmed && Needs(stranger, !recorded) && Needs(wait_out, waitedOut) && Needs(asks_witness, !waits || cleared) ->
		confirmed = true; waits = false;
		printf("the copies and West go on\n")
	}
	:: d_step { confirmed -> namesCopies = true; waited = false; printf("the witness reads West's lease record\n") }

	:: d_step { confirmed && leased -> printf("both Easts write\n"); assert(false) }
	od
}
