// One shard, with three replicas in each region, and one write of West's. All six machines lose power, and return in
// any order or never. Any of them may be on a disk from before the write.
//
// Promise: once both regions have had the write, West never goes on without it while some disk still holds it.
//
// The mutant that lacks `formed` is the design in which two of East's replicas confirm West without the third.
// With -DOLD_REGIONS=1 the old disks are all in one region, and that mutant keeps the promise.
// The code is in internal/core/region/failover/decide.go and internal/core/shard/ownership/reconcile.go.

#include "rules.h"

#ifndef OLD_REGIONS
#define OLD_REGIONS 2
#endif

mtype:rule = {
	all_voters, // a region's replicas form their group only when all three have returned
	confirm,    // West's group then waits to be confirmed
	formed,     // by East's group, and not by the reports of two of East's replicas
	give_way,   // it takes East's records if they have a write that it lacks
	true_word   // an operator vouches for West only if West's disks are current
}

byte holds[2];   // for each region, the replicas whose disks have the write
byte up[2];      // those that have returned
bool old[2];     // one of them is on an old disk
bool grouped[2]; // its group has formed
bool shows[2];   // and has the write
bool both, dark;

#define Majority(set) ((set) != 0 && ((set) & ((set) - 1)) != 0)
#define Found(r)      ((holds[r] & up[r]) != 0)
#define Reports       (grouped[EAST] || !Keeps(formed) && Majority(up[EAST]))
#define goOn(with)    assert(!both || (with) || holds[EAST] == 0 && holds[WEST] == 0)

#define region  (_pid / 3)
#define replica (_pid % 3)

active [6] proctype machine() {
	do
	:: d_step {
		!dark && !Has(holds[region], replica) && (region == WEST || Majority(holds[WEST])) ->
		holds[region] = holds[region] | Bit(replica); both = Majority(holds[EAST]);
		printf("replica %d of region %d syncs the write\n", replica, region)
	}
	:: d_step {
		dark && Has(holds[region] & ~up[region], replica) && (OLD_REGIONS == 2 || !old[1 - region]) ->
		holds[region] = holds[region] & ~Bit(replica); old[region] = true;
		printf("replica %d of region %d is given an old disk\n", replica, region)
	}
	:: d_step {
		dark && !Has(up[region], replica) ->
		up[region] = up[region] | Bit(replica);
		printf("replica %d of region %d returns\n", replica, region)
	}
	:: d_step {
		!grouped[region] && Majority(up[region]) && Needs(all_voters, up[region] == 7) ->
		grouped[region] = true; shows[region] = Found(region);
		printf("region %d forms its group\n", region)
	}
	od
}

active proctype west() {
	d_step { dark = true; printf("all lose power\n") }
	if
	:: d_step {
		grouped[WEST] && Needs(confirm, Reports) ->
		printf("West is confirmed\n");
		goOn(shows[WEST] || Keeps(give_way) && Reports && (grouped[EAST] -> shows[EAST] : Found(EAST)))
	}
	:: d_step {
		grouped[WEST] && Needs(true_word, !old[WEST]) ->
		printf("West is vouched for\n");
		goOn(shows[WEST])
	}
	fi
}
