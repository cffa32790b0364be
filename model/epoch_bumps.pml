// One tenant, and a West whose disks go back and forth between two states, so that it forgets a
// takeover, a move, an epoch bump or a raise. Every word of an operator's is true. No takeover is a recovery,
// so all stay within their generation; dates.pml has those that do not.
//
// Promise: no write is acknowledged under a lower epoch than an earlier one.
//
// The code is in internal/core/region/lease/epoch_bump.go and internal/core/shard/apply/handover_raise.go.

#include "rules.h"

#define RESTARTS 3
#define MARGIN   (Keeps(margin) -> 16 : 2)

mtype:rule = {
	epoch_bump,         // a region that restarts while the other has no lease counts an epoch bump
	reserve,       // it is confirmed only once the other region has reserved that epoch bump
	recorded,      // a takeover includes an epoch bump only if the other region has recorded it; agreement.pml has the steps
	no_lease,      // a region that has missed an epoch bump gets no lease
	raise_first,   // a shard writes only once it has raised its tenants for every epoch bump
	margin,        // a raise passes all that a takeover can do to an epoch
	once,          // a tenant is raised once for each epoch bump, however often it is asked
	arrivals,      // a tenant that was moved before its raise is raised where it arrives
	taken,         // and so is one that is taken over
	give_way       // a takeover that comes back gives way if the other region has raised for an epoch bump since
}

typedef Region {
	byte epoch = 1;      // the tenant's: East owns the odd ones
	byte epochBumps;         // the failover term's
	byte reserved;       // the highest count of epoch bumps that was proposed
	byte raised;         // the epoch bumps that its shard has raised its tenants for
	bool isSurvivor;
	bit disks           // which of West's two sets of disks this is
}

Region region[2], old;
bool leased[2] = true, waiting, moved, tookOver;
byte restarts, proposed, highest;
byte stale; // the disks that lack something which East and West have exchanged

#define east region[EAST]
#define west region[WEST]
#define Owner(epoch)   (1 - (epoch) % 2)
#define Next(epoch, r) ((epoch) + (Owner(epoch) == (r) -> 2 : 1))
#define Raised(e, n)   ((e) + MARGIN * (Keeps(once) -> Max((n) - (e) / 16, 0) : (n)))
#define Ready(r)       (leased[r] && Needs(raise_first, region[r].raised >= region[r].epochBumps))
#define copy(to, from) to.epoch = from.epoch; to.epochBumps = from.epochBumps; to.raised = from.raised; to.reserved = from.reserved; \
	to.isSurvivor = from.isSurvivor; to.disks = from.disks
#define restart()      restarts++; proposed = 0; waiting = true; leased[WEST] = false
#define exchange()     stale = Bit(1 - west.disks)
#define reseed() \
	east.epoch = (Owner(east.epoch) == WEST -> Next(Raised(east.epoch, Keeps(taken) * east.raised), EAST) : east.epoch); \
	exchange(); \
	west.epoch = east.epoch; west.raised = east.raised

active [2] proctype shard() {
	do
	:: d_step {
		Ready(_pid) && Owner(region[_pid].epoch) == _pid ->
		printf("%d writes under epoch %d\n", _pid, region[_pid].epoch);
		assert(region[_pid].epoch >= highest);
		highest = region[_pid].epoch
	}
	:: d_step {
		region[_pid].raised < region[_pid].epochBumps && !(_pid == WEST -> waiting : west.isSurvivor) ->
		region[_pid].epoch = Raised(region[_pid].epoch, (Owner(region[_pid].epoch) == _pid) * region[_pid].epochBumps);
		region[_pid].raised = region[_pid].epochBumps;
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
		!waiting && !west.isSurvivor && !leased[EAST] ->
		east.epochBumps = (Keeps(no_lease) -> west.epochBumps : east.epochBumps); leased[EAST] = true;
		printf("West grants to East\n")
	}
	:: d_step {
		Ready(WEST) && !west.isSurvivor && !moved && Owner(west.epoch) == WEST ->
		west.epoch++; moved = true;
		printf("West moves the tenant to East\n")
	}
	:: d_step {
		!waiting && !west.isSurvivor && west.epoch > east.epoch ->
		east.epoch = Raised(west.epoch, (Owner(west.epoch) == EAST && Keeps(arrivals)) * east.raised);
		exchange();
		printf("East receives West's log\n")
	}
	:: d_step {
		!waiting && !west.isSurvivor && east.epoch > west.epoch ->
		west.epoch = east.epoch;
		printf("West receives East's log\n")
	}

	// West takes over, with three terms left out if it had been down itself. East is down, and never hears of it.
	:: atomic {
		leased[WEST] && !leased[EAST] && !tookOver && restarts <= 1 ->
		if
		:: west.epochBumps = Max(west.epochBumps, (Needs(recorded, east.reserved >= west.reserved) -> west.reserved : 0))
		:: skip
		fi;
		west.epoch = Raised(west.epoch, west.raised); west.isSurvivor = true; tookOver = true;
		if
		:: west.epoch = Next(west.epoch + 3, WEST)
		:: west.epoch = west.epoch + (Owner(west.epoch) == EAST)
		fi;
		printf("West takes over\n")
	}

	:: d_step { restarts == 0 -> copy(old, west); old.disks = 1; stale = 0; printf("West's disks are copied\n") }
	:: d_step { restarts < RESTARTS && !west.isSurvivor -> restart(); printf("West restarts\n") }
	:: d_step {
		restarts < RESTARTS ->
		copy(swap, west); copy(west, old); copy(old, swap); restart();
		swap.epoch = 1; swap.epochBumps = 0; swap.raised = 0; swap.reserved = 0; swap.isSurvivor = false; swap.disks = 0;
		printf("West restarts from the other disks\n")
	}
	:: d_step {
		waiting && !leased[EAST] && proposed == 0 && Keeps(epoch_bump) ->
		proposed = Max(west.reserved, east.reserved) + 1; west.reserved = proposed;
		printf("West proposes epoch_bump %d\n", proposed)
	}
	:: d_step { waiting && restarts == 1 && west.disks == 0 -> waiting = false; leased[WEST] = true; printf("West is vouched for\n") }
	:: d_step { east.reserved < west.reserved -> east.reserved = west.reserved; printf("East reserves it\n") }
	:: d_step {
		waiting && (proposed == 0 -> leased[EAST] || !Keeps(epoch_bump) : Needs(reserve, east.reserved >= proposed)) ->
		waiting = false; leased[WEST] = true;
		leased[EAST] = leased[EAST] && !west.isSurvivor;
		west.epochBumps = Max(Max(west.epochBumps, east.epochBumps), proposed);
		printf("East confirms West\n");

		// A shard that lacks what East has had from it is taken over, and re-seeded.
		if
		:: !west.isSurvivor && Has(stale, west.disks) -> reseed()
		:: west.isSurvivor && east.raised > west.raised && Keeps(give_way) -> west.isSurvivor = false; reseed()
		:: else
		fi
	}
	:: d_step {
		restarts > 0 && !waiting && !west.isSurvivor && Owner(east.epoch) == WEST ->
		reseed();
		printf("East takes the shard over, and re-seeds West\n")
	}
	od
}
