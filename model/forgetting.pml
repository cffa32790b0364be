// Whoever may have forgotten, waits. East's shard gives a tenant to West, and then forgets that. West's shard may be slow to
// commit, may have a leader that was replaced, and may get East's messages late. Apart from that, West's directory forgets a takeover.
//
// Promise: the regions never both write the tenant.
//
// The code is in internal/core/raft/replica/propose.go, internal/core/shard/mirror/hello.go and internal/core/region/lease/amend.go.

#include "rules.h"

#define RESTARTS 2
#define ENTRIES  4

mtype:rule = {
	whole_waits,    // a shard whose replicas all restarted waits to be confirmed
	lossy_waits,    // so does one that goes on from a replica which stayed up, but may have been behind
	committed_echo, // its peer shard confirms only an incarnation that it has committed
	inbox_key,      // and from then on refuses the batches that were sent before
	fresh_key,      // by a key that is never used again, even if an earlier incarnation's greeting comes late
	own_leases      // a restarted directory waits out the leases that it may have given to its nodes
}

// East's shard.
byte incarnation = 1, heardKey = 1;
bool gave, waiting;
byte sent; // the key of the move that is on the link, or 0

// West's shard, as its leader has applied it and as a replaced leader has.
typedef Shard { byte peer = 1; byte key = 1; bool owns }
Shard west[2];
typedef Entry { bool isMove; byte value }
Entry entries[ENTRIES];
byte logged, applied;

#define Echo(leader) (Keeps(committed_echo) -> west[leader].peer : incarnation)
#define forget(rule) incarnation++; gave = false; waiting = waiting || Keeps(rule)

inline append(move, v) { entries[logged].isMove = move; entries[logged].value = v; logged++ }

inline confirm(leader) {
	waiting = false; gave = west[leader].owns; heardKey = west[leader].key;
	printf("East is confirmed by leader %d of West's\n", leader)
}

inline shards() {
	do
	:: d_step { !waiting && !gave -> gave = true; sent = heardKey; printf("East gives the tenant away\n") }
	:: d_step { incarnation <= RESTARTS -> forget(whole_waits); printf("East comes back on old disks\n") }
	:: d_step { incarnation <= RESTARTS -> forget(lossy_waits); printf("East goes on from a stale replica\n") }
	:: d_step { sent != 0 && logged < ENTRIES -> append(true, sent); sent = 0; printf("West logs the move\n") }
	:: d_step { logged < ENTRIES -> append(false, incarnation); printf("West logs East's incarnation\n") }
	:: d_step { logged < ENTRIES && incarnation > 1 -> append(false, incarnation - 1); printf("West logs an earlier one, from a late greeting\n") }
	:: d_step {
		applied < logged ->
		if
		:: entries[applied].isMove -> west[0].owns = west[0].owns || Needs(inbox_key, entries[applied].value == west[0].key)
		:: else -> west[0].peer = entries[applied].value; west[0].key = (Keeps(fresh_key) -> west[0].key + 1 : west[0].peer)
		fi;
		applied++;
		printf("West commits an entry, and owns the tenant: %d\n", west[0].owns)
	}
	:: d_step { west[1].peer = west[0].peer; west[1].key = west[0].key; west[1].owns = west[0].owns; printf("West replaces a leader\n") }
	:: d_step { waiting && Echo(0) == incarnation -> confirm(0) }
	:: d_step { waiting && Echo(1) == incarnation -> confirm(1) }
	:: d_step { !waiting && !gave && west[0].owns -> printf("both write\n"); assert(false) }
	od
}

// The directories. East has been taken over, and has no lease.
bool isSurvivor = true, unconfirmed, nodesLeased, eastLeased;

inline directories() {
	do
	:: d_step { isSurvivor -> nodesLeased = true; printf("West's nodes get its lease as the survivor\n") }
	:: d_step { nodesLeased -> nodesLeased = false; printf("that lease runs out\n") }
	:: d_step { isSurvivor -> isSurvivor = false; unconfirmed = true; printf("West's directory forgets the takeover\n") }
	:: d_step { unconfirmed && Needs(own_leases, !nodesLeased) -> unconfirmed = false; printf("East confirms it\n") }
	:: d_step { !isSurvivor && !unconfirmed -> eastLeased = true; printf("it grants East a lease\n") }
	:: d_step { eastLeased && nodesLeased -> printf("both write\n"); assert(false) }
	od
}

active proctype regions() {
	if
	:: true -> shards()
	:: true -> directories()
	fi
}
