// Two directories and one boot of the witness: grants, votes, takeovers and reinstatements, with
// stale leaders, late asks, a restart from old disks, and an operator's override.
//
// Promise: no region holds a lease under a failover term that the other has taken over from.
//
// Any step may be put off for ever, so cuts need no modelling. The witness votes whenever it is
// asked, which covers an operator's order. The code is in internal/core/region/lease and internal/core/region/witness.

#include "rules.h"

#define ATTEMPTS 3
#define TERMS    3

mtype:rule = {
	need_vote,       // a takeover needs the witness's vote
	stop_granting,   // the survivor grants nothing to the deposed region
	quorum_read,     // a region grants only after a quorum read
	wait_out,        // the survivor waits out the other's lease
	one_vote,        // while the witness holds a vote it neither grants to the suspect region nor votes for it
	never_lower,     // a late ask does not lower the attempt
	later_attempt,   // only the report of a later attempt releases the vote
	same_attempt,    // a vote for an earlier attempt is refused
	region_behind,   // a region grants nothing to an asker that has missed a failover term
	witness_behind,  // nor does the witness
	restart_waits,   // a restarted directory waits to be confirmed
	forget_vote,     // a survivor that the other region confirms no longer grants to itself
	region_confirms, // and the witness confirms nobody: a late ask may yet release the vote that it holds
	believed_vote,   // a vote that was heard of while waiting allows no takeover
	disbelieve       // once the witness has believed a restarted directory, it believes no ask from before
}

// A failover term is a number, greater if it outranks: the term, then East over West, then the reinstatement.
#define FailoverTerm(term, survivor) ((term) * 4 + (1 - (survivor)) * 2)
#define Term(failoverTerm)        ((failoverTerm) / 4)
#define Rules(failoverTerm, r)    ((failoverTerm) % 4 == (1 - (r)) * 2)
#define FIRST              (FailoverTerm(1, WEST) + 1)

typedef LeaseRecord { byte failoverTerm = FIRST; byte attempt = 1; bool voted }

typedef Region {
	LeaseRecord now;
	LeaseRecord old;        // an earlier one: a stale leader's, a late ask's, or that of old disks
	bool lateAsk;       // old is from before a restart, and the witness would still believe it
	byte vote;          // the attempt for which a vote has arrived
	bool waitingOut;
	byte over;          // the latest failover term under which its shards took over
	bool waiting, dead;
	byte leased;        // the failover term under which it holds a lease, or 0
	bool early;         // the lease was asked for before the other's wait began
}

Region region[2];
byte heard = FIRST, seen[2]; bool held[2]; // the witness: the best failover term, each side's attempt, and its vote
bool faulted;

#define me      region[_pid]
#define other   region[1 - _pid]
#define Acting  (!me.dead && Needs(restart_waits, !me.waiting))
#define IsSurvivor  Rules(me.now.failoverTerm, _pid)
#define Grants(c) (Rules(c.failoverTerm, 1 - _pid) -> !Keeps(stop_granting) : Needs(region_behind, me.now.failoverTerm >= c.failoverTerm))
#define Heeds(c)  (Needs(one_vote, !held[1 - _pid]) && Needs(witness_behind, c.failoverTerm >= heard) && !Rules(heard, 1 - _pid))

#define assign(to, from) to.failoverTerm = from.failoverTerm; to.attempt = from.attempt; to.voted = from.voted
#define swap(field)      me.now.field = me.now.field ^ me.old.field; me.old.field = me.now.field ^ me.old.field; me.now.field = me.now.field ^ me.old.field
#define lease()          me.leased = me.now.failoverTerm; me.early = !other.waitingOut
#define lapse(r)         r.leased = 0; r.early = false

// The witness reads a lease record.
#define read(c) \
	heard = Max(heard, c.failoverTerm); \
	held[_pid] = held[_pid] && c.attempt < seen[_pid] + Keeps(later_attempt); \
	seen[_pid] = (Keeps(never_lower) -> Max(seen[_pid], c.attempt) : c.attempt); \
	held[_pid] = held[_pid] || c.attempt == seen[_pid] && Rules(c.failoverTerm, _pid)

// It reads the lease record as it is now, and so believes the directory as it is now.
#define believe() \
	read(me.now); \
	if \
	:: me.lateAsk && Keeps(disbelieve) -> assign(me.old, me.now) \
	:: else \
	fi; \
	me.lateAsk = false

#define vote(c) \
	read(c); \
	held[_pid] = held[_pid] || Heeds(c) && c.attempt == seen[_pid]

#define waitOut() me.waitingOut = IsSurvivor; other.early = other.leased != 0 && (IsSurvivor || other.early)

#define adopt(r) \
	if \
	:: r > me.now.failoverTerm -> me.now.failoverTerm = r; me.now.voted = false; me.now.attempt++; waitOut(); lapse(me) \
	:: else \
	fi

#define decide() me.now.failoverTerm = FailoverTerm(Term(me.now.failoverTerm) + 1, _pid); waitOut()

// Answers to asks from before a restart are not taken. But the asks may still be on their way.
#define restart() faulted = true; me.waiting = true; me.vote = 0; me.lateAsk = true; lapse(me); waitOut()

active [2] proctype directory() {
	do
	// Leases.
	:: d_step {
		Acting && Heeds(me.now) ->
		believe(); lease();
		printf("the witness grants to %d\n", _pid)
	}
	:: d_step {
		Acting && !other.dead && Needs(restart_waits, !other.waiting) && !Rules(me.now.failoverTerm, 1 - _pid) &&
		(Grants(other.now) || !Keeps(quorum_read) && Grants(other.old)) ->
		lease();
		printf("the other region grants to %d\n", _pid)
	}
	:: d_step { Acting && IsSurvivor && me.now.voted -> lease(); printf("%d grants to itself\n", _pid) }

	// Votes.
	:: d_step { Acting -> believe(); printf("the witness hears from %d\n", _pid) }
	:: d_step { Acting -> believe(); vote(me.now); printf("%d requests a vote in attempt %d\n", _pid, me.now.attempt) }
	:: d_step { read(me.old); printf("%d's ask in attempt %d arrives late\n", _pid, me.old.attempt) }
	:: d_step { vote(me.old); printf("%d's vote request in attempt %d arrives late\n", _pid, me.old.attempt) }
	:: d_step {
		!me.dead && held[_pid] && Needs(believed_vote, !me.lateAsk) ->
		me.vote = seen[_pid];
		printf("%d hears of the vote for attempt %d\n", _pid, me.vote)
	}
	:: d_step {
		Acting && IsSurvivor && !me.now.voted && me.vote == me.now.attempt && Heeds(me.now) ->
		me.now.voted = true;
		printf("%d regains its vote\n", _pid)
	}
	:: d_step {
		Acting && me.now.attempt < ATTEMPTS && !IsSurvivor ->
		me.now.attempt++;
		printf("%d gives its attempt up\n", _pid)
	}

	// Failover terms.
	:: d_step {
		Acting && !IsSurvivor && Term(me.now.failoverTerm) < TERMS &&
		Needs(need_vote, me.vote != 0 && Needs(same_attempt, me.vote == me.now.attempt)) ->
		decide(); me.now.voted = true; me.vote = 0;
		printf("%d begins term %d\n", _pid, Term(me.now.failoverTerm))
	}
	:: d_step {
		Acting && me.waitingOut ->
		me.waitingOut = false; me.over = me.now.failoverTerm;
		other.leased = (other.early && Keeps(wait_out) -> 0 : other.leased); other.early = false;
		printf("%d takes over\n", _pid)
	}
	:: d_step {
		Acting && IsSurvivor && !me.waitingOut && !other.dead ->
		me.now.failoverTerm++; me.now.voted = false; me.now.attempt++;
		printf("%d reinstates the other\n", _pid)
	}
	:: d_step {
		!me.dead && !other.dead ->
		me.now.voted = me.now.voted && Needs(forget_vote, !me.waiting); me.waiting = false;
		adopt(other.now.failoverTerm);
		printf("%d hears the other region\n", _pid)
	}
	:: d_step { Acting -> adopt(heard); printf("%d hears the witness\n", _pid) }
	:: d_step {
		!me.dead && me.waiting && !Keeps(region_confirms) && IsSurvivor && held[_pid] && seen[_pid] == me.now.attempt && heard <= me.now.failoverTerm ->
		me.waiting = false;
		printf("the witness confirms %d\n", _pid)
	}

	// Faults: old disks at West, or East's death and a truthful confirm_down.
	:: d_step { _pid == WEST && !faulted -> assign(me.old, me.now); printf("West's leaseRecord is copied\n") }
	:: d_step {
		_pid == WEST && !faulted ->
		swap(failoverTerm); swap(attempt); swap(voted); me.over = 0; restart();
		printf("West restarts from old disks\n")
	}
	:: d_step {
		_pid == WEST && !faulted && !IsSurvivor && !held[EAST] && me.now.failoverTerm >= other.now.failoverTerm && Term(me.now.failoverTerm) < TERMS ->
		faulted = true; other.dead = true; lapse(other); decide();
		printf("East dies, and West begins term %d on an operator's word\n", Term(me.now.failoverTerm))
	}
	:: d_step { me.dead -> me.dead = false; restart(); printf("East restarts\n") }

	:: d_step { me.leased != 0 && me.leased < other.over -> printf("%d writes\n", _pid); assert(false) }
	od
}
