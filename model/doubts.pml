// One tenant, and a West whose disks go back and forth between two states, so that it forgets a
// takeover, a move or a raise. Every word of an operator's is true.
//
// Promise: no write is acknowledged under a lower epoch than an earlier one.
//
// The code is in internal/core/lease/amend.go and internal/core/shard/raise.go.

#include "rules.h"

#define RESTARTS 3
#define MARGIN   (Keeps(margin) -> 6 : 2)

mtype:rule = {
	doubt,         // a region that restarts while the other has no lease counts a doubt
	no_lease,      // a region that has missed a doubt gets no lease
	raise_first,   // a shard writes only once it has raised its tenants for every doubt
	margin,        // a raise passes all that a takeover can do to an epoch
	each_doubt,    // a shard that has missed several doubts raises for each
	arrivals,      // a tenant that was moved before its raise is raised where it arrives
	taken,         // and so is one that is taken over
	give_way       // a takeover that comes back gives way if the other region has raised for a doubt since
}

typedef Region {
	byte epoch = 1;      // the tenant's: East owns the odd ones
	byte doubts;         // the reign's
	byte raised, theirs; // the doubts that its own log and its copy of the other's allow for
	bool ruling;
	bit disks           // which of West's two sets of disks this is
}

Region region[2], old;
bool leased[2] = true, waiting, moved;
byte restarts, highest;
byte stale; // the disks that lack something which East and West have exchanged

#define east region[EAST]
#define west region[WEST]
#define Owner(epoch)   (1 - (epoch) % 2)
#define Next(epoch, r) ((epoch) + (Owner(epoch) == (r) -> 2 : 1))
#define Owed(c)        (c.raised > c.theirs -> (c.raised - c.theirs) * MARGIN : 0)
#define Ready(r)       (leased[r] && Needs(raise_first, region[r].raised >= region[r].doubts))
#define copy(to, from) to.epoch = from.epoch; to.doubts = from.doubts; to.raised = from.raised; to.theirs = from.theirs; \
	to.ruling = from.ruling; to.disks = from.disks
#define restart()      restarts++; waiting = true; leased[WEST] = false
#define exchange()     stale = Bit(1 - west.disks)
#define reseed() \
	east.epoch = (Owner(east.epoch) == WEST -> Next(east.epoch + (Keeps(taken) -> Owed(east) : 0), EAST) : east.epoch); \
	exchange(); \
	west.epoch = east.epoch; west.raised = east.raised; west.theirs = east.raised; east.theirs = east.raised

active [2] proctype shard() {
	do
	:: d_step {
		Ready(_pid) && Owner(region[_pid].epoch) == _pid ->
		printf("%d writes under epoch %d\n", _pid, region[_pid].epoch);
		assert(region[_pid].epoch >= highest);
		highest = region[_pid].epoch
	}
	:: d_step {
		region[_pid].raised < region[_pid].doubts && !(_pid == WEST -> waiting : west.ruling) ->
		region[_pid].epoch = region[_pid].epoch +
			(Owner(region[_pid].epoch) == _pid) * MARGIN * (Keeps(each_doubt) -> region[_pid].doubts - region[_pid].raised : 1);
		region[_pid].raised = region[_pid].doubts;
		printf("%d raises its tenants\n", _pid)
	}
	od
}

active proctype world() {
	Region swap;
	old.disks = 1;
	if
	:: skip
	:: east.epoch = 2; west.epoch = 2; old.epoch = 2
	fi;
	do
	:: d_step { leased[EAST] -> leased[EAST] = false; printf("East's lease lapses\n") }
	:: d_step {
		!waiting && !west.ruling && !leased[EAST] ->
		east.doubts = (Keeps(no_lease) -> west.doubts : east.doubts); leased[EAST] = true;
		printf("West grants to East\n")
	}
	:: d_step {
		Ready(WEST) && !west.ruling && !moved && Owner(west.epoch) == WEST ->
		west.epoch++; moved = true;
		printf("West moves the tenant to East\n")
	}
	:: d_step {
		!waiting && !west.ruling && west.epoch > east.epoch ->
		east.epoch = west.epoch + (Owner(west.epoch) == EAST && Keeps(arrivals) -> Owed(east) : 0); east.theirs = west.raised;
		exchange();
		printf("East receives West's log\n")
	}
	:: d_step {
		!waiting && !west.ruling && east.epoch > west.epoch ->
		west.epoch = east.epoch; west.theirs = east.raised;
		printf("West receives East's log\n")
	}

	// West takes over with three terms left out, as if it had been down itself. East is down, and never hears of it.
	:: d_step {
		leased[WEST] && !leased[EAST] && !west.ruling && restarts == 0 ->
		west.epoch = Next(west.epoch + 3, WEST); west.ruling = true; west.theirs = west.raised;
		printf("West takes over\n")
	}

	:: d_step { restarts == 0 -> copy(old, west); old.disks = 1; stale = 0; printf("West's disks are copied\n") }
	:: d_step { restarts < RESTARTS && !west.ruling -> restart(); printf("West restarts\n") }
	:: d_step {
		restarts < RESTARTS ->
		copy(swap, west); copy(west, old); copy(old, swap); restart();
		swap.epoch = 1; swap.doubts = 0; swap.raised = 0; swap.theirs = 0; swap.ruling = false; swap.disks = 0;
		printf("West restarts from the other disks\n")
	}
	:: d_step {
		waiting ->
		waiting = false; leased[WEST] = true;
		leased[EAST] = leased[EAST] && !west.ruling;
		west.doubts = Max(west.doubts, east.doubts) + (!leased[EAST] && Keeps(doubt));
		east.doubts = (Keeps(no_lease) -> Max(east.doubts, west.doubts) : east.doubts);
		printf("East confirms West\n");

		// A shard that lacks what East has had from it is taken over, and re-seeded.
		if
		:: !west.ruling && Has(stale, west.disks) -> reseed()
		:: west.ruling && east.raised > west.raised && Keeps(give_way) -> west.ruling = false; reseed()
		:: else
		fi
	}
	:: d_step {
		restarts > 0 && !waiting && !west.ruling && Owner(east.epoch) == WEST ->
		reseed();
		printf("East takes the shard over, and re-seeds West\n")
	}
	od
}
