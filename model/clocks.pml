// A lease in real time: East's directory asks for it and passes it to a node, which acknowledges a
// write, while West gets the witness's vote and waits. Clocks drift, any step may be late, and
// each ask is for a lease of either length.
//
// Promise: a write that East acknowledges was committed before West's wait ended.
//
// In each tick of true time a clock advances by SLOW or by FAST. The other models rest on what this
// one shows: the end of the wait outlives every lease that was asked for before the wait began.

#include "rules.h"

#define SLOW  2
#define FAST  3
#define SHORT 2
#define LEASE 6 // the longest

#define Wait(length) (Keeps(margin) -> (length) * FAST / SLOW : (length))
#define WAIT         Wait(LEASE)
#define Afresh       (Keeps(unknown_longest) -> WAIT : Wait(SHORT))
#define Noting(timer, rule) Max((Keeps(rule) -> timer : 0), Wait((Keeps(askers_length) -> length : SHORT)))

mtype:rule = {
	from_asking,     // a lease counts from when it was asked for
	relay_asking,    // so does a node's share of it
	suspension,      // the clock runs through a suspension
	after_commit,    // the lease is checked again after the commit
	margin,          // the wait has a margin for drift
	own_grants,      // the wait counts from the region's own last grant
	witness_grants,  // and from the witness's, which the vote reports
	wait_afresh,     // and from the start of the directory's leadership
	boot_afresh,     // and from the start of the witness's boot
	unknown_longest, // either of which waits out the longest lease, whatever its own setting
	askers_length,   // a grantor notes the length that was asked for, and not its own
	region_longest,  // a short lease does not hide a longer one from the region
	witness_longest  // nor from the witness
}

mtype:request = { none, asked, granted }

// Each of these counts down on the clock of the machine that holds it.
byte ask, lease;       // at East's directory
byte length;           // of the lease that is being asked for; it does not count down
byte askAge, share;    // at East's node; askAge counts up
byte wait = WAIT;      // at West's directory
byte quiet;            // at the witness

mtype:request asking = none, relaying = none;
byte offered;          // what was left of the lease when the directory answered the node
bool voted, decided, oldLeaseExpired;
bool proposed, committed, late;

#define Less(timer, by) (timer > by -> timer - by : 0)

inline rate(r) {
	if
	:: r = SLOW
	:: r = FAST
	:: !Keeps(suspension) -> r = 0
	fi
}

active proctype time() {
	byte r;
	do
	:: atomic {
		rate(r); ask = Less(ask, r); lease = Less(lease, r);
		rate(r); share = Less(share, r);
		askAge = (relaying == none -> 0 : LEASE - Less((LEASE - askAge), r));
		rate(r); wait = Less(wait, r);
		rate(r); quiet = Less(quiet, r);
		r = 0;
		printf("tick: East's lease has %d left, its node's %d, West's wait %d\n", lease, share, wait)
	}
	od
}

active proctype eastDirectory() {
	do
	:: d_step { asking = asked; length = LEASE; ask = length; printf("East asks for a long lease\n") }
	:: d_step { asking = asked; length = SHORT; ask = length; printf("East asks for a short lease\n") }
	:: d_step {
		asking == granted ->
		lease = Max(lease, (Keeps(from_asking) -> ask : length)); asking = none; ask = 0; length = 0;
		printf("East receives the grant\n")
	}
	:: d_step {
		relaying == asked ->
		relaying = granted; offered = lease;
		printf("East's directory answers its node\n")
	}
	od
}

active proctype eastNode() {
	do
	:: d_step { relaying = asked; askAge = 0; offered = 0; printf("the node asks for its share\n") }
	:: d_step {
		relaying == granted ->
		share = (Keeps(relay_asking) -> Less(offered, askAge) : offered);
		relaying = none; askAge = 0; offered = 0;
		printf("the node receives its share\n")
	}
	:: d_step { !proposed && share > 0 -> proposed = true; printf("the node proposes a write\n") }
	:: d_step { proposed && !committed -> committed = true; late = oldLeaseExpired; printf("the write commits\n") }
	:: d_step {
		committed && Needs(after_commit, share > 0) ->
		printf("the node acknowledges it\n");
		assert(!late)
	}
	od
}

active proctype witness() {
	do
	:: d_step { asking == asked && !voted -> asking = granted; quiet = Noting(quiet, witness_longest); printf("the witness grants\n") }
	:: d_step { !voted -> quiet = (Keeps(boot_afresh) -> Afresh : 0); printf("the witness restarts\n") }
	:: d_step { !voted -> voted = true; printf("the witness votes\n") }
	od
}

active proctype westDirectory() {
	do
	:: d_step {
		asking == asked && !decided ->
		asking = granted; wait = (Keeps(own_grants) -> Noting(wait, region_longest) : wait);
		printf("West grants\n")
	}
	:: d_step {
		voted && !decided ->
		decided = true; wait = (Keeps(witness_grants) -> Max(wait, quiet) : wait); quiet = 0;
		printf("West decides to take over\n")
	}
	:: d_step { !oldLeaseExpired -> wait = (Keeps(wait_afresh) -> Afresh : 0); printf("West's directory changes its leader\n") }
	:: d_step { decided && !oldLeaseExpired && wait == 0 -> oldLeaseExpired = true; printf("West's wait ends\n") }
	od
}
