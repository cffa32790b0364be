// One tenant's epoch, while either region or both forget it, take over in turn, and agree epoch bumps. The calendar
// counts generations. No region reads it; an operator does, and is right.
//
// Promise: after each raise, takeover or move, the tenant is written under a higher epoch than ever before.
//
// agreement.pml has the steps of a bump, and numbers.pml the margins within a generation. The code is in
// internal/core/generation, internal/core/region/lease/recovery.go and pace.go, and internal/core/shard/apply/handover_raise.go.

#include "rules.h"

#define DAYS 6
#define STEP 3

mtype:rule = {
	remembered, // an epoch bump needs no date only while some region remembers the generation
	dated,      // a recovery goes past the generation of its date
	held,       // and is not used until the calendar has reached that
	paced,      // an epoch bump comes a period after the raise before it
	agreed,     // a vouch sets no generation while the other region may be running
	bounded     // moves and takeovers stop short of the next generation
}

byte today, generation[2], rise, last;
bool remembers[2] = true, periodOver;

#define Highest        Max(generation[EAST], generation[WEST])
#define Recovered(had) (Max(had, Keeps(dated) * today) + 1)

inline write(r) {
	printf("%d writes in generation %d, at %d\n", r, generation[r], rise);
	assert(generation[r] * STEP + rise > last);
	last = generation[r] * STEP + rise
}

#define begin(r, raised) generation[r] = raised; remembers[r] = true; rise = 0; periodOver = false

inline hold() { today = today + Keeps(held) }

inline meet() { begin(WEST, generation[EAST]); write(EAST) }

active [2] proctype region() {
	do
	:: d_step { today < DAYS -> today++; periodOver = true; printf("a period passes\n") }
	:: d_step { generation[_pid] > 0 -> generation[_pid]--; remembers[_pid] = false; printf("%d's disks go back\n", _pid) }
	:: d_step {
		remembers[_pid] && rise < STEP && Needs(bounded, rise + 1 < STEP) ->
		rise++; printf("a move, or a takeover by a region that remembers\n"); write(_pid)
	}
	:: d_step {
		Highest <= DAYS && Needs(remembered, remembers[_pid]) && Needs(paced, periodOver) ->
		printf("the regions agree an epoch bump\n"); begin(EAST, Highest + 1); meet()
	}
	:: d_step {
		today < DAYS ->
		printf("both go on by a recovery\n"); begin(EAST, Recovered(Highest)); hold(); meet()
	}
	:: d_step {
		today < DAYS ->
		remembers[1 - _pid] = false; printf("%d is down, and %d takes over on an order\n", 1 - _pid, _pid);
		begin(_pid, Recovered(generation[_pid])); hold(); write(_pid)
	}
	:: d_step {
		today < DAYS && !Keeps(agreed) && remembers[_pid] ->
		printf("%d is vouched for in a cut\n", _pid); begin(_pid, Recovered(generation[_pid])); hold(); write(_pid);
		generation[_pid] = 0; remembers[_pid] = false; printf("and loses its disks\n")
	}
	od
}
