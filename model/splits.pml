// A shard splits, and one tenant goes to the child. Each region divides its own parent, whenever it likes. A leader
// may give up at any step. West may take over. East's parent, child and directory each return on old disks, and an
// operator may let them go on without West.
//
// What two peer shards do when they meet is in log.pml and reseed.pml. Here it is one step.
//
// Promise: a parent and its child never both serve the tenant. Whichever serves has every acknowledged write, but for
// those that a takeover or an old disk has cost. A takeover strands no write that both regions were said to have.
// And no step of a split drops the last copy of a write.

#include "rules.h"

#define WRITES   2
#define COPIES   3 // that a region's leaders may begin
#define RESTORES 2

mtype:rule = {
	sealed,        // a parent divides only if it is just as it was copied
	staged_first,  // and only once the child has the whole copy
	same_layout,   // peer shards speak only if they have been through the same splits
	released,      // a child is granted only once this directory has heard its parent give it up
	that_copy,     // it adopts only the copy with which its parent divided
	staging_waits, // it does not serve while it holds a copy that it has yet to adopt
	parent_waits,  // a parent that has forgotten a division which the directory knows of goes on only once it has divided
	set_aside,     // a parent that divides without a copy first sets aside what the child lacks
	child_files    // a child that adopts a copy first sets aside what that lacks
}

typedef Parent {
	byte has;     // a bit for each write
	bool divided, waiting;
	byte copy     // with which it divided
}
typedef Child {
	byte has;
	bool filled, waiting;
	byte copy;    // that it was born of
	byte staging; // the copy that is arriving
	bool whole, stagedWaiting;
	byte staged
}

Parent parent[2], oldParent;
Child child[2], oldChild;
bool gaveUp[2];   // the directory has heard the parent give the child up
byte named[2];    // the copy that the parent's present history names
byte copies[2];   // counts those that were begun
byte attempt[2];  // the leader's, or zero
byte sealedAt[2];
bool isSealed[2];

byte owner, writes, restores;
bool saved;
byte acknowledged, inBoth, ledger;
byte excused;     // by a takeover or an old disk
byte lost;        // with a disk

#define JOINT(r)         (!parent[r].divided)
#define QUIET(r)         (JOINT(r) && gaveUp[r] && Keeps(parent_waits))
#define PARENT_SERVES(r) (JOINT(r) && !parent[r].waiting)
#define BORN(r)          (child[r].staging == 0 && (named[r] == 0 || named[r] == child[r].copy))
#define GRANTED(r)       ((gaveUp[r] || !Keeps(released)) && child[r].copy != 0 && (BORN(r) || !Keeps(staging_waits)))
#define CHILD_SERVES(r)  (GRANTED(r) && child[r].filled && !child[r].waiting)
#define ADOPTABLE(r)     (child[r].whole && parent[r].divided && child[r].staging == parent[r].copy)
#define HELD(r)          (parent[r].has | child[r].has | (ADOPTABLE(r) -> child[r].staged : 0))
#define KEPT             (HELD(0) | HELD(1) | ledger)

inline write(r, shard) {
	printf("%d writes\n", r);
	assert((acknowledged & ~excused & ~shard.has) == 0);
	shard.has = shard.has | Bit(writes);
	acknowledged = acknowledged | Bit(writes);
	writes++
}

// meet gives one shard all that its peer shard has. What only it had goes to the ledger.
inline meet(from, to) {
	ledger = ledger | to.has & ~from.has;
	to.has = from.has;
	to.waiting = false;
	inBoth = inBoth | from.has
}

inline divide(r, with) {
	parent[r].divided = true;
	parent[r].has = 0;
	parent[r].copy = with;
	giveUp(r)
}

inline giveUp(r) { attempt[r] = 0; isSealed[r] = false; sealedAt[r] = 0 }

inline dropStaged(c) { c.staging = 0; c.whole = false; c.staged = 0; c.stagedWaiting = false }

inline copyParent(from, to) { to.has = from.has; to.divided = from.divided; to.copy = from.copy; to.waiting = true }

inline copyChild(from, to) {
	to.has = from.has; to.filled = from.filled; to.copy = from.copy; to.waiting = true;
	to.staging = from.staging; to.whole = from.whole; to.staged = from.staged; to.stagedWaiting = from.stagedWaiting
}

inline restored() {
	restores++;
	lost = acknowledged & ~KEPT
}

proctype region(byte r) {
end:	do
	:: d_step { owner == r && writes < WRITES && PARENT_SERVES(r) -> write(r, parent[r]) }
	:: d_step { owner == r && writes < WRITES && CHILD_SERVES(r) -> write(r, child[r]) }

	:: d_step { PARENT_SERVES(r) && (owner == r || parent[1-r].waiting) && JOINT(1-r) && !QUIET(1-r) ->
		printf("parent %d brings its peer level\n", r);
		meet(parent[r], parent[1-r])
	}
	:: d_step { PARENT_SERVES(r) && owner == r && !JOINT(1-r) && !Keeps(same_layout) ->
		printf("parent %d is acknowledged by a peer that has given the tenant up\n", r);
		inBoth = inBoth | parent[r].has
	}
	:: d_step { CHILD_SERVES(r) && (owner == r || !CHILD_SERVES(1-r)) && GRANTED(1-r) ->
		printf("child %d brings its peer level\n", r);
		meet(child[r], child[1-r]);
		child[1-r].filled = true
	}
	:: d_step { r == 1 && owner == 0 && (PARENT_SERVES(r) || CHILD_SERVES(r)) ->
		printf("1 takes over\n");
		assert((inBoth & ~excused & ~(parent[r].has | child[r].has)) == 0);
		excused = excused | acknowledged & ~(parent[r].has | child[r].has);
		owner = r
	}

	:: d_step { JOINT(r) && copies[r] < COPIES - 2*r && (!child[r].filled || !parent[r].waiting) ->
		printf("parent %d begins a copy\n", r);
		giveUp(r);
		copies[r]++;
		attempt[r] = copies[r];
		dropStaged(child[r]);
		child[r].staging = attempt[r]
	}
	:: d_step { attempt[r] != 0 && !isSealed[r] ->
		printf("parent %d is sealed\n", r);
		isSealed[r] = true;
		sealedAt[r] = parent[r].has
	}
	:: d_step { isSealed[r] && child[r].staging == attempt[r] && !child[r].whole ->
		printf("child %d has the whole copy\n", r);
		child[r].whole = true;
		child[r].staged = sealedAt[r];
		child[r].stagedWaiting = parent[r].waiting
	}
	:: d_step { isSealed[r] && (child[r].whole && child[r].staging == attempt[r] || !Keeps(staged_first)) &&
		(sealedAt[r] == parent[r].has || !Keeps(sealed)) ->
		printf("parent %d divides\n", r);
		divide(r, attempt[r])
	}
	:: d_step { JOINT(r) && parent[r].waiting && child[r].filled && copies[r] < COPIES ->
		printf("parent %d divides without a copy\n", r);
		ledger = ledger | (Keeps(set_aside) -> parent[r].has & ~child[r].has : 0);
		copies[r]++;
		divide(r, copies[r])
	}
	:: d_step { !JOINT(r) && named[r] != parent[r].copy ->
		printf("directory %d hears of the division\n", r);
		gaveUp[r] = true;
		named[r] = parent[r].copy
	}
	:: d_step { named[r] != 0 && !BORN(r) ->
		printf("child %d is born\n", r);
		if
		:: child[r].whole && (child[r].staging == named[r] || !Keeps(that_copy)) ->
			ledger = ledger | (Keeps(child_files) -> child[r].has & ~child[r].staged : 0);
			child[r].has = child[r].staged;
			child[r].filled = true;
			child[r].waiting = child[r].stagedWaiting
		:: else -> excused = (child[r].filled -> excused : acknowledged) // its re-seed lists a loss
		fi;
		child[r].copy = named[r];
		dropStaged(child[r])
	}
	od
}

proctype disks() {
end:	do
	:: d_step { !saved ->
		printf("East's disks are copied\n");
		saved = true;
		copyParent(parent[0], oldParent);
		copyChild(child[0], oldChild)
	}
	:: d_step { saved && restores < RESTORES ->
		printf("the parent returns on old disks\n");
		copyParent(oldParent, parent[0]);
		giveUp(0);
		named[0] = 0;
		excused = excused | acknowledged & ~(gaveUp[0] -> child[0].has : 0);
		restored()
	}
	:: d_step { saved && restores < RESTORES ->
		printf("the child returns on old disks\n");
		copyChild(oldChild, child[0]);
		child[0].stagedWaiting = true;
		excused = acknowledged;
		restored()
	}
	:: d_step { saved && restores < RESTORES && !child[0].filled && !oldChild.filled ->
		printf("the directory turns to former machines of the child, which have run on\n");
		copyChild(oldChild, child[0]);
		restored()
	}
	:: d_step { restores < RESTORES ->
		printf("the directory begins a history\n");
		gaveUp[0] = false;
		named[0] = 0;
		excused = acknowledged;
		restored()
	}
	:: d_step { parent[0].waiting && !QUIET(0) -> printf("the parent goes on by a word\n"); parent[0].waiting = false }
	:: d_step { child[0].waiting && GRANTED(0) -> printf("the child goes on by a word\n"); child[0].waiting = false }
	:: PARENT_SERVES(0) && CHILD_SERVES(0) || (acknowledged & ~lost & ~KEPT) != 0 -> assert(false)
	od
}

init {
	atomic { run region(0); run region(1); run disks() }
}
