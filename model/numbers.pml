// One tenant is created or imported, written and moved. East comes back on old disks, with West alive or dead, or a takeover
// strands the tenant's creation and it is created again.
//
// Promise: each write is acknowledged with a higher epoch than the last, or with the same epoch and a higher seq.
//
// A log's offsets, and a shard that goes back while its directory does not, are left out: the code does not keep the promise
// for them (bug 34 in journal/bugs). The code is in internal/core/region/lease/epoch_bump.go, internal/core/shard/apply/handover_raise.go, margins.go and handover.go.
// Some directory remembers the generation throughout; dates.pml has the case that none does.

#include "rules.h"

#define WRITES 3
#define MOVES  3
#define MARGIN 4  // above the number of moves
#define BUMP   16

mtype:rule = {
	always_bump,   // old disks cost an epoch bump even if the other region's lease rules out a takeover
	old_records,   // a takeover that rests on a vouch for old disks allows for the moves that they lack
	above_stranded // a creation begins above the epoch of a stranded one
}

typedef Tenant { byte epoch, seq, owner }

Tenant at[2], copy, last;
byte writes, moves;
bool restored, waiting, westDead, stranded;

#define assign(to, from) to.epoch = from.epoch; to.seq = from.seq; to.owner = from.owner
#define Later(a, b)      (a.epoch > b.epoch || a.epoch == b.epoch && a.seq > b.seq)
#define Writes(r)        (at[r].epoch != 0 && at[r].owner == r && (r == EAST -> !waiting : !westDead))
#define Linked           (!waiting && !westDead)

inline write(r) {
	writes++; at[r].seq++;
	printf("%d acknowledges epoch %d, seq %d\n", r, at[r].epoch, at[r].seq);
	assert(Later(at[r], last));
	assign(last, at[r])
}

inline send(r) { assign(at[1 - r], at[r]); printf("%d's entries cross the link\n", r) }

inline move(r) { moves++; at[r].epoch++; at[r].owner = 1 - r; printf("%d gives the tenant away\n", r); send(r) }

active proctype regions() {
	if
	:: at[EAST].epoch = 1
	:: at[EAST].epoch = 2 * BUMP; printf("East imports the tenant, with its epoch\n")
	fi;
	do
	:: d_step { Writes(EAST) && writes < WRITES -> write(EAST) }
	:: d_step { Writes(WEST) && writes < WRITES -> write(WEST) }
	:: d_step { Linked && Later(at[EAST], at[WEST]) -> send(EAST) }
	:: d_step { Linked && Later(at[WEST], at[EAST]) -> send(WEST) }
	:: d_step { Linked && Writes(EAST) && moves < MOVES -> move(EAST) }
	:: d_step { Linked && Writes(WEST) && moves < MOVES -> move(WEST) }

	:: d_step { !restored && !stranded -> assign(copy, at[EAST]); printf("East's disks are copied\n") }
	:: d_step { !restored && copy.epoch != 0 -> assign(at[EAST], copy); restored = true; waiting = true; printf("East comes back on the copy\n") }
	:: d_step {
		waiting && !westDead ->
		if
		:: Later(at[WEST], at[EAST]) -> assign(at[EAST], at[WEST])
		:: else
		fi;
		at[EAST].epoch = at[EAST].epoch + BUMP * Keeps(always_bump); assign(at[WEST], at[EAST]); waiting = false;
		printf("West, which has its lease, confirms East\n")
	}
	:: d_step {
		waiting ->
		westDead = true; waiting = false; at[EAST].owner = EAST; at[EAST].epoch = at[EAST].epoch + 1 + MARGIN * Keeps(old_records);
		printf("West dies, and East takes over on a vouch for its disks\n")
	}
	:: d_step {
		at[WEST].epoch == 0 && copy.epoch == 0 ->
		stranded = true; at[WEST].owner = WEST; at[WEST].epoch = Max(2, (at[EAST].epoch + 1) * Keeps(above_stranded));
		assign(at[EAST], at[WEST]);
		printf("West takes over and strands the creation, East rejoins, and the tenant is created again\n")
	}
	od
}
