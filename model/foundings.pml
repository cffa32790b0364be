// East is founded a second time, on empty disks: on the same machines, or on others while the first founding lives on out of sight.
// West finds the second one's shards empty, and takes their tenants over to re-seed them.
//
// Promise: once West has taken the tenants over, the first founding holds no lease.
//
// Foundings that replace the named one on an operator's vouch are left out, and seats.pml has the question of
// which machines are the same. The code is in internal/core/region/lease/founding.go.

#include "rules.h"

#define FIRST  0
#define SECOND 1

mtype:rule = {
	named_only,      // West grants leases only to the founding that its lease record names
	stranger_waits,  // one on other machines is named only after the named one has been taken over, with the witness's vote
	wait_out,        // and after that one's lease has been waited out
	witness_disowns, // the witness grants nothing to a founding that West has replaced
	reseed_waits     // no shard takes over for a re-seed until the leases of earlier foundings have run out
}

bool founded, sameSeats; // of the second founding
bool leased = true;      // the first founding's nodes
byte named = FIRST;
bool isSurvivor, waitedOut, lingers, taken;
bool voted, disowned;    // at the witness

// With most of its seats gone, the first directory has no quorum to ask with.
#define FirstAsks (!founded || !sameSeats)

active proctype regions() {
	do
	:: d_step { !founded -> founded = true; sameSeats = true; printf("East is founded again on the same machines\n") }
	:: d_step { !founded -> founded = true; printf("East is founded again on other machines\n") }
	:: d_step { FirstAsks && !isSurvivor && Needs(named_only, named == FIRST) -> leased = true; printf("West grants the first founding a lease\n") }
	:: d_step { FirstAsks && !voted && Needs(witness_disowns, !disowned) -> leased = true; printf("the witness grants it one\n") }
	:: d_step { leased -> leased = false; printf("its lease runs out\n") }

	:: d_step { founded && named == FIRST && !isSurvivor -> voted = true; isSurvivor = true; printf("West takes over with the witness's vote\n") }
	:: d_step { isSurvivor && !waitedOut && Needs(wait_out, !leased) -> waitedOut = true; taken = true; printf("West's wait ends\n") }
	:: d_step {
		founded && named == FIRST && (sameSeats || Needs(stranger_waits, waitedOut)) ->
		named = SECOND; lingers = true;
		printf("West names the second founding\n")
	}
	:: d_step { lingers && !leased -> lingers = false; printf("West has waited out the leases given until then\n") }
	:: d_step { named == SECOND && Needs(reseed_waits, !lingers) -> taken = true; printf("West's shards take over for the re-seed\n") }
	:: d_step { isSurvivor && named == SECOND && taken && waitedOut -> isSurvivor = false; printf("West reinstates East\n") }

	// One lease record tells the witness both that the vote is over and which foundings were replaced.
	:: d_step { voted = voted && isSurvivor; disowned = named == SECOND; printf("the witness reads West's lease record\n") }

	:: d_step { taken && leased -> printf("the first founding writes\n"); assert(false) }
	od
}
