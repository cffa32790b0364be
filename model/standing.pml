// A Raft group of three under the standing word (--vouch-after), on which any two replicas may go on without the third.
// Processes crash and machines lose power at any time. B's disk may be emptied once, or replaced by an older copy.
//
// Promise: no acknowledged write is lost, unless B's disk went back while no watermark could show that. The word
// is false then, and the replicas that go on without a write commit a Lossy Restart.
//
// Events are numbered in the order in which they happen, and a log is the set of those that it has committed, so the
// better of two logs is the greater number. A run ends at its first loss: rivals.pml has what follows, and disks.pml has
// Raft's terms and votes. The code is in internal/core/raft/replica: absent.go, watermark.go, erase.go and lineage.go.

#include "rules.h"

#define EVENTS 4
#define B      1

mtype:rule = {
	both,         // the word must cover both of the replicas that go on
	emptied,      // it does not cover a disk that has not caught up since it was empty
	shown_old,    // nor one that the watermark shows to be old
	noted_first,  // which the log records before the watermark is cleared
	inherited,    // a replica that is erased for missing a Restart is covered only if it was before
	all_marks,    // and it knows every Restart that it has not missed, however old
	word_reports, // two that go on report a loss unless both are proved
	disarmed      // a watermark proves nothing while its replica has yet to catch up
}

mtype:watermark = { blank, armed, ahead } // "ahead" is armed, for a log that reaches further than this disk's

typedef Replica {
	byte log; bool caughtUp = true; // on disk
	mtype:watermark watermark = armed;
	bool down;
	bool suspect;                   // it has started, and not yet compared logs
	bool proved = true;
	bool noting;                    // it knows that its disk is old, and has yet to record that
}

Replica replica[3];
byte events, writes, marks;         // how many events there were, and which were writes and which Lossy Restarts
byte oldLog; bool oldCaughtUp, saved, replaced, falseWord, over;

#define me         replica[_pid]
#define Next(N)    ((_pid + (N)) % 3)
#define InRaft(r)  (!r.down && !r.suspect)
#define Covered(r) (r.proved || r.caughtUp && !r.noting)
#define Marks(r)   (r.log & marks)
#define Lacks(r)   (Keeps(all_marks) -> (Marks(r) & ~me.log) != 0 : Marks(r) != 0 && Marks(r) != Marks(me))

#define join(r)    r.log = best; r.suspect = false; r.caughtUp = true; r.proved = true; r.noting = false; r.watermark = armed
#define stop()     me.down = true; me.suspect = true; me.proved = false; me.noting = false

// goOn has this replica and another continue from the best log that they have seen.
inline goOn(other, lossy) {
	if
	:: lossy -> marks = marks | Bit(events); best = best | Bit(events); events++
	:: else
	fi;
	over = (writes & ~best) != 0;
	assert(!over || falseWord && lossy);
	join(me); join(other); best = 0; lossy = false
}

inline reconcile(n, third) {
	if
	:: d_step {
		InRaft(me) && InRaft(replica[n]) && me.log == replica[n].log && events < EVENTS ->
		printf("%d and %d acknowledge a write\n", _pid, n);
		writes = writes | Bit(events); me.log = me.log | Bit(events); replica[n].log = me.log; events++
	}
	:: d_step {
		InRaft(me) && InRaft(replica[n]) && me.log < replica[n].log && !Lacks(replica[n]) ->
		me.log = replica[n].log;
		printf("%d catches up with %d\n", _pid, n)
	}
	:: d_step {
		!me.down && !replica[n].down && me.log != 0 && Lacks(replica[n]) ->
		me.caughtUp = Needs(inherited, me.caughtUp && !me.noting) && Marks(me) <= Marks(replica[n]);
		me.log = 0; me.suspect = true; me.proved = false; me.noting = false; me.watermark = blank;
		printf("%d is erased, for lack of a Restart that %d has\n", _pid, n)
	}
	:: d_step {
		!me.down && me.suspect && !replica[n].down && Covered(me) && Needs(both, Covered(replica[n])) && events < EVENTS ->
		printf("%d and %d go on without %d\n", _pid, n, third);
		best = Max(me.log, replica[n].log); lossy = Keeps(word_reports) && !(me.proved && replica[n].proved);
		goOn(replica[n], lossy)
	}
	:: d_step {
		!me.down && me.suspect && !replica[n].down && !replica[third].down && events < EVENTS ->
		printf("%d compares with both, and goes on with %d\n", _pid, n);
		best = Max(me.log, Max(replica[n].log, replica[third].log));
		lossy = me.proved + replica[n].proved + replica[third].proved < 2;
		goOn(replica[n], lossy)
	}
	fi
}

active [3] proctype node() provided (!over) {
	byte best; bool lossy;
	do
	:: reconcile(Next(1), Next(2))
	:: reconcile(Next(2), Next(1))
	:: d_step {
		me.down ->
		printf("%d starts\n", _pid);
		me.down = false; me.proved = me.watermark == armed;
		me.noting = me.watermark == ahead && Keeps(shown_old);
		if
		:: Keeps(noted_first) -> me.caughtUp = me.caughtUp && !me.noting; me.noting = false
		:: else
		fi;
		me.watermark = (me.proved || !Keeps(disarmed) -> armed : blank)
	}
	:: d_step { me.noting -> me.noting = false; me.caughtUp = false; printf("%d records that its disk is old\n", _pid) }

	// Faults.
	:: d_step { !me.down -> stop(); printf("%d's process dies\n", _pid) }
	:: d_step {
		me.watermark != blank ->
		falseWord = falseWord || me.watermark == ahead; // the disk went back, and no process has seen that
		stop(); me.watermark = blank;
		printf("%d loses power\n", _pid)
	}
	:: d_step { _pid == B && !saved && !replaced -> saved = true; oldLog = me.log; oldCaughtUp = me.caughtUp; printf("%d's disk is copied\n", B) }
	:: d_step {
		_pid == B && me.down && !replaced ->
		printf("%d's disk is replaced by that copy, or by an empty one if there is none\n", B);
		falseWord = saved && me.watermark == blank;
		me.log = oldLog; me.caughtUp = (saved -> oldCaughtUp : !Keeps(emptied));
		me.watermark = (saved && me.watermark == armed -> ahead : blank);
		replaced = true; saved = false; oldLog = 0; oldCaughtUp = false
	}
	od
}
