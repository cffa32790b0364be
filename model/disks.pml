// One Raft group of three, whose copies restart, one of them from an old or an empty disk.
//
// Promise: no term has two leaders, what was committed is never replaced, and a copy that answers
// clients has all that was committed before it started. The code is in internal/core/raft/replica.
//
// A copy may do without one of the others if it and the third are both proved to have forgotten nothing.
// The watermark proves that after a restart of the process, and nothing does after a power loss.
//
// A leader writes one entry, so a log is a set of terms, and the better of two logs is the greater
// number. Votes and acknowledgements are counted at any time after they were given, even once the
// giver has forgotten them, and a leader's append may arrive at any time.

#include "rules.h"

#define TERMS    3
#define RESTARTS 2
#define UNLUCKY  0 // the copy whose disk goes back

mtype:rule = {
	hold_votes,      // a copy that has just started neither votes nor campaigns
	hold_acks,       // nor does it answer a leader
	compare_all,     // until it has compared with every other voter
	own_proof,       // or with one, if its own disk is proved current
	other_proof,     // and so is that one's
	power_disproves, // a disk is not proved after a power loss, when it may be an old one
	catch_up_first,  // nor from then on, until its copy has reached its floor
	adopt_term,      // it adopts the highest term seen
	spent_vote,      // and takes its vote in that term as spent
	floor_votes,     // it votes only for a log as good as the best seen
	floor_campaign,  // which holds for its vote for itself too
	floor_answers    // and it answers clients only once it has that much
}

mtype:role = { follower, candidate, leader }

typedef Copy {
	byte term; bool voted; byte log; // on disk
	mtype:role is = follower;
	bool elected;                    // another copy has voted for this candidate
	bool suspect;                    // it has started, and not yet compared
	bool proved = true;              // it has caught up, and has since stayed up or kept its watermark
	bool heardProof;                 // a copy that it has compared with was proved
	byte compared, floor;            // whom it has compared with, and the best log seen
}

Copy copy[3];
byte written[TERMS + 1];             // each term's leader's log
byte acked;                          // the terms whose entry a follower has acknowledged
byte committed;
byte restarts;
byte owed[3];                        // what was committed when each copy last started
byte oldTerm, oldLog; bool oldVoted; // an earlier state of the unlucky disk, at first empty
bool saved, restored;

#define me        copy[_pid]
#define Other(N)  ((_pid + (N)) % 3)
#define TermOf(N) copy[Other(N)].term
#define MayVote   Needs(hold_votes, !me.suspect)
#define MaySpare  (Needs(own_proof, me.proved) && Needs(other_proof, me.heardProof))
#define Extends(a, b) (((a) & (b)) == (b) && (((a) ^ (b)) & ((b) | (b) >> 1 | (b) >> 2 | (b) >> 3)) == 0)

#define follow(t) me.voted = me.voted && me.term >= t; me.term = Max(me.term, t); me.is = follower; me.elected = false

inline restart() {
	restarts++;
	me.is = follower; me.elected = false;
	me.suspect = true; me.compared = 0; me.floor = 0; me.heardProof = false;
	owed[_pid] = committed
}

inline vote(N) {
	d_step {
		MayVote && copy[Other(N)].is == candidate &&
		(TermOf(N) > me.term || TermOf(N) == me.term && !me.voted) &&
		copy[Other(N)].log >= me.log && Needs(floor_votes, copy[Other(N)].log >= me.floor) ->
		follow(TermOf(N));
		me.voted = true; copy[Other(N)].elected = true;
		printf("%d votes for %d in term %d\n", _pid, Other(N), me.term)
	}
}

inline append(T) {
	d_step {
		written[T] != 0 && T >= me.term && !(me.is == leader && me.term == T) &&
		Needs(hold_acks, !me.suspect) ->
		follow(T);
		me.log = written[T]; acked = acked | Bit(T);
		printf("%d acknowledges the entry of term %d\n", _pid, T)
	}
}

inline compare(N) {
	d_step {
		me.suspect && !Has(me.compared, N) ->
		me.compared = me.compared | Bit(N);
		me.floor = Max(me.floor, copy[Other(N)].log);
		me.heardProof = me.heardProof || copy[Other(N)].proved;
		follow((Keeps(adopt_term) -> TermOf(N) : 0));
		printf("%d compares with %d\n", _pid, Other(N))
	}
}

active [3] proctype replica() {
	do
	// Raft.
	:: d_step {
		MayVote && me.term < TERMS && Needs(floor_campaign, me.log >= me.floor) ->
		me.term++; me.voted = true; me.is = candidate; me.elected = false;
		printf("%d campaigns in term %d\n", _pid, me.term)
	}
	:: vote(1)
	:: vote(2)
	:: d_step {
		me.elected ->
		printf("%d leads term %d\n", _pid, me.term);
		assert(written[me.term] == 0);
		me.is = leader; me.elected = false;
		me.log = me.log | Bit(me.term); written[me.term] = me.log
	}
	:: append(1)
	:: append(2)
	:: append(3)
	:: d_step {
		me.is == leader && Has(acked, me.term) ->
		printf("%d commits the entry of term %d\n", _pid, me.term);
		assert(Extends(me.log, committed) || Extends(committed, me.log));
		committed = Max(committed, me.log)
	}

	// Recovery.
	:: compare(1)
	:: compare(2)
	:: d_step {
		me.compared != 0 && (Needs(compare_all, me.compared == (Bit(1) | Bit(2))) || MaySpare) ->
		me.suspect = false; me.compared = 0; me.heardProof = false; me.voted = me.voted || Keeps(spent_vote);
		printf("%d has compared enough\n", _pid)
	}
	:: d_step {
		!me.proved && Needs(catch_up_first, !me.suspect && me.log >= me.floor) ->
		me.proved = true;
		printf("%d arms its watermark\n", _pid)
	}
	:: d_step {
		!me.suspect && Needs(floor_answers, me.log >= me.floor) && !Extends(me.log, owed[_pid]) ->
		printf("%d answers a client with less than before\n", _pid);
		assert(false)
	}

	// Faults.
	:: d_step {
		restarts < RESTARTS - !restored ->
		restart();
		printf("%d's process restarts\n", _pid)
	}
	:: d_step {
		restarts < RESTARTS - !restored ->
		restart(); me.proved = false;
		printf("%d loses power\n", _pid)
	}
	:: d_step {
		_pid == UNLUCKY && !saved && !restored ->
		saved = true; oldTerm = me.term; oldVoted = me.voted; oldLog = me.log;
		printf("%d's disk is copied\n", _pid)
	}
	:: d_step {
		_pid == UNLUCKY && !restored ->
		restart(); me.proved = me.proved && !Keeps(power_disproves);
		me.term = oldTerm; me.voted = oldVoted; me.log = oldLog;
		restored = true; saved = false; oldTerm = 0; oldVoted = false; oldLog = 0;
		printf("%d restarts from an old or empty disk\n", _pid)
	}
	od
}
