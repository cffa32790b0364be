// How the regions agree an epoch bump, when any message may be the last and a vouch may end a region's wait at any step.
// Either region may restart, and either may take over. West may lose its disks. Every word of an operator's is true,
// but for a vouch after that loss.
//
// Promise: no region writes under fewer epoch bumps than the other has, and the epoch bump that follows a forgotten takeover
// is higher than any that it included. The exception is two rivals that had both been down, which nothing can order.
// After a false vouch, that epoch bump comes as soon as the regions meet.
//
// epoch_bumps.pml turns epoch bumps into epochs. The code is in internal/core/region/lease/epoch_bump.go.

#include "rules.h"

#define RESTARTS 3

mtype:rule = {
	fresh,         // a proposal is above every earlier one of either region's
	only_shared,   // a takeover leaves out an epoch bump that the other region may not have recorded
	absent_shared, // an absent region's takeover includes every epoch bump that is shared
	only_agreed,   // any other takeover leaves out an epoch bump that the other region may not know to be shared
	all_agreed,    // but it includes every epoch bump that is agreed
	both_agreed,   // a region uses its proposal only once the other has agreed it
	owe,           // a vouch that ends a wait leaves an epoch bump owing
	owed_agreed    // which is agreed in the same steps
}

typedef Region {
	byte proposed, shared, agreed; // the reservation in its lease record
	byte epochBumps;                   // the failover term's
	byte wants;                    // the proposal that it waits for, or 0
	bool waiting, owes, absent, isSurvivor;
	bool wasAbsent;                // when it took over
	bool forgot                    // it has lost its disks since it was last confirmed
}

Region region[2];
byte restarts;
byte lost; // one more than the epoch bumps of a takeover that West has forgotten, or 0

#define me    region[_pid]
#define other region[1 - _pid]
#define Heard (me.proposed >= other.proposed && me.shared >= other.proposed && me.agreed >= other.shared)
#define Tie   (other.isSurvivor && other.wasAbsent)

#define Shared (Keeps(only_shared) -> me.shared : me.proposed)
#define Agreed (Keeps(only_agreed) -> me.agreed * Keeps(all_agreed) : me.shared)

#define restart() restarts++; me.waiting = true; me.wants = 0

active [2] proctype directory() {
	do
	:: d_step { restarts < RESTARTS && !me.isSurvivor -> restart(); printf("%d restarts\n", _pid) }
	:: d_step {
		restarts < RESTARTS && _pid == WEST && !other.isSurvivor ->
		restart(); lost = Max(lost, me.isSurvivor * (me.epochBumps + 1));
		me.proposed = 0; me.shared = 0; me.agreed = 0; me.epochBumps = 0; me.isSurvivor = false; me.wasAbsent = false;
		me.owes = false; me.forgot = true;
		printf("%d restarts with empty disks\n", _pid)
	}
	:: d_step { !me.absent -> me.absent = true; printf("%d is down for some seconds\n", _pid) }
	:: d_step {
		!Heard ->
		me.proposed = Max(me.proposed, other.proposed); me.shared = Max(me.shared, other.proposed); me.agreed = Max(me.agreed, other.shared);
		printf("%d hears from the other: proposed %d, shared %d, agreed %d\n", _pid, me.proposed, me.shared, me.agreed)
	}
	:: d_step {
		(me.waiting || me.owes) && me.wants == 0 && Heard ->
		me.wants = (Keeps(fresh) -> me.proposed : me.agreed * !me.forgot) + 1; me.proposed = Max(me.proposed, me.wants);
		printf("%d proposes epoch_bump %d\n", _pid, me.wants)
	}

	// A region needs no epoch bump if the other still has its lease, which rules out a takeover.
	:: d_step {
		me.waiting && Heard && !other.isSurvivor &&
			(me.wants == 0 -> lost == 0 : (Keeps(both_agreed) -> other.agreed : other.shared) >= me.wants) ->
		me.epochBumps = Max(Max(me.epochBumps, other.epochBumps), me.wants);
		printf("%d is confirmed, with %d epochBumps\n", _pid, me.epochBumps);
		assert(_pid != WEST || me.epochBumps >= lost);
		lost = lost * (_pid != WEST);
		me.waiting = false; me.wants = 0; me.absent = false; me.forgot = false
	}
	:: d_step {
		me.waiting && !other.isSurvivor ->
		me.waiting = false; me.owes = Keeps(owe); me.absent = false;
		printf("%d is vouched for\n", _pid)
	}
	:: d_step {
		!me.waiting && me.owes && me.wants != 0 && (Keeps(owed_agreed) -> other.agreed : other.shared) >= me.wants ->
		me.epochBumps = Max(Max(me.epochBumps, other.epochBumps), me.wants);
		printf("%d agrees the epoch_bump that it owed, and has %d\n", _pid, me.epochBumps);
		assert(_pid != WEST || me.epochBumps >= lost);
		lost = lost * (_pid != WEST);
		me.owes = false; me.wants = 0; me.forgot = false
	}
	:: d_step { _pid == WEST && lost != 0 && !me.waiting && !me.owes -> printf("the takeover is forgotten for good\n"); assert(false) }

	// The later of two rivals was down during the earlier's takeover, so it is absent.
	:: d_step {
		!me.waiting && !me.isSurvivor && !me.forgot && lost == 0 ->
		me.epochBumps = Max(me.epochBumps, (me.absent && Keeps(absent_shared) -> Shared : Agreed));
		printf("%d takes over, with %d epochBumps\n", _pid, me.epochBumps);
		assert(me.epochBumps >= other.epochBumps || Tie);
		me.isSurvivor = true; me.wasAbsent = me.absent; other.absent = true
	}
	od
}
