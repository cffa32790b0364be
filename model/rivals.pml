// A Raft group of three on a false standing word. B's disk is swapped for any that it had before, and any two replicas
// may go on without the third, which stays up. So rival histories arise, each of which acknowledges writes.
//
// Promise: once the replicas agree and owe nothing, a Lossy Restart has followed every acknowledged write that is gone.
//
// Events are numbered in the order in which they happen, and a log is the set of those that it has committed. Terms are
// left out: any history may be the one that Raft prefers. The code is in internal/core/raft/replica, lineage.go and rival.go.

#include "rules.h"

#define EVENTS 5
#define SWAPS  2
#define B      1

mtype:rule = {
	refuse_rival, // a replica follows no history that lacks its last Restart, unless that has one of its own
	note_fork,    // if it then gives way, it owes the group another Lossy Restart
	durable,      // which it remembers through a crash
	lossy_only    // and for which no other Restart will do
}

byte log[3];
bool forked[3];
bool suspect;            // B has restarted, and has yet to compare logs
byte events, swaps;
byte writes, marks;      // which events were acknowledged writes, and which were Lossy Restarts
byte spareLog; bool spareForked; // B's other disk

#define Next(N)     ((_pid + (N)) % 3)
#define InRaft(n)   (n != B || !suspect)
#define Lacks(a, b) ((log[b] & marks & ~log[a]) != 0)
#define Pair(n)     (InRaft(_pid) && InRaft(n) && log[n] == log[_pid] && events < EVENTS)
// Of two sets of events that share none, the greater number has the latest event.
#define Reported    ((log[0] & marks) >= (writes & ~log[0]))

inline commit(with, kind) {
	kind = kind | Bit(events); log[_pid] = log[_pid] | Bit(events); log[with] = log[_pid]; events++
}

inline reconcile(n) {
	if
	:: d_step { Pair(n) && !forked[_pid] && !forked[n] -> commit(n, writes); printf("%d and %d acknowledge a write\n", _pid, n) }
	:: d_step {
		InRaft(n) && log[n] != log[_pid] && (log[n] & log[_pid]) == log[_pid] && !Lacks(_pid, n) ->
		log[_pid] = log[n];
		printf("%d catches up with %d\n", _pid, n)
	}
	:: d_step {
		InRaft(n) && log[n] != log[_pid] && Needs(refuse_rival, Lacks(_pid, n)) && (Lacks(_pid, n) || Lacks(n, _pid)) ->
		forked[_pid] = forked[_pid] || Keeps(note_fork) && Lacks(n, _pid) && Lacks(_pid, n);
		log[_pid] = log[n];
		printf("%d gives way to %d\n", _pid, n)
	}
	:: d_step { forked[_pid] && Pair(n) -> commit(n, marks); forked[_pid] = false; printf("%d and %d report a rival's loss\n", _pid, n) }
	:: d_step { forked[_pid] && Pair(n) -> forked[_pid] = Keeps(lossy_only); printf("%d and %d commit a Restart that reports no loss\n", _pid, n) }
	:: d_step {
		_pid == B && suspect && events < EVENTS && (log[B] & log[n]) == log[B] ->
		suspect = false; log[B] = log[n]; commit(n, marks);
		printf("%d goes on with %d alone\n", B, n)
	}
	:: d_step {
		_pid == B && suspect && (log[B] & log[n]) == log[n] && !Lacks(n, B) ->
		log[n] = log[B];
		printf("%d takes what %d has more\n", n, B)
	}
	fi
}

active [3] proctype replica() {
	do
	:: reconcile(Next(1))
	:: reconcile(Next(2))
	:: d_step {
		_pid == B && suspect && (log[B] == log[0] && (log[2] & ~log[B]) == 0 || log[B] == log[2] && (log[0] & ~log[B]) == 0 ||
			log[B] == log[0] && Lacks(2, B) || log[B] == log[2] && Lacks(0, B)) ->
		suspect = false;
		printf("%d has compared with both, which are proved, so it reports no loss\n", B)
	}
	:: d_step { forked[_pid] -> forked[_pid] = Keeps(durable); printf("%d crashes\n", _pid) }
	:: d_step { _pid == B -> spareLog = log[B]; spareForked = forked[B]; printf("%d's disk is copied\n", B) }
	:: d_step {
		_pid == B && swaps < SWAPS && !forked[B] -> // nothing can save a report whose only disk is lost
		swaps++; suspect = true;
		log[B] = log[B] ^ spareLog; spareLog = log[B] ^ spareLog; log[B] = log[B] ^ spareLog;
		forked[B] = spareForked; spareForked = false;
		printf("%d restarts on its other disk\n", B)
	}
	:: d_step {
		!suspect && log[0] == log[1] && log[1] == log[2] && !forked[0] && !forked[1] && !forked[2] && !Reported ->
		printf("all agree, and a write is gone with no report\n");
		assert(false)
	}
	od
}
