// A Raft group of three, in which B and C, the heirs, go on without A on an operator's word. A returns after all,
// at any time, and one heir may die with its disk. A had a write that B lacks. If the word is true, C has it too.
//
// Promise: what the heirs have acknowledged is never replaced, and nor is that write if the word is true.
//
// A log is a set of entries. The new recovery generation may use terms again, so once A is in it, A's log can win any election
// unless it is a prefix of another. The code is in internal/core/raft/replica/recovery_generation.go.

#include "rules.h"

#define A 0
#define B 1
#define C 2

#define OLD     0 // the write from before the word
#define RESTART 1 // the recovery generation's first entry
#define NEW     2 // a write of the recovery generation

mtype:rule = {
	keep,     // a replica that was left out keeps its log until the heirs have committed the recovery generation's Restart
	stalled,  // it joins the recovery generation only if they cannot go on without it
	give_way  // and not if all that remain of them hold that Restart, which may be committed
}

byte log[3], promised;
bool committed, leftOut = true;
byte dead; // the heir that has lost its disk, if one has

#define Survivor     (B + C - dead)
#define Prefix(a, b) (log[a] != log[b] && (log[a] & log[b]) == log[a] && (Has(log[a], OLD) == Has(log[b], OLD) || !Has(log[a], RESTART)))
#define MayWin(a, b) (!Prefix(a, b))
#define Pending      (dead -> Has(log[Survivor], RESTART) : Has(log[B] & log[C], RESTART))
#define lead(n)      printf("%d leads\n", n); assert((log[n] & promised) == promised)

active proctype group() {
	log[A] = Bit(OLD);
	if
	:: log[C] = Bit(OLD); promised = Bit(OLD); printf("the word is true\n")
	:: printf("the word is false\n")
	fi;
	do
	:: d_step { !dead && !Has(log[C], RESTART) -> log[C] = log[C] | Bit(RESTART); printf("C leads the recoveryGeneration\n") }
	:: d_step { !dead && Has(log[C], RESTART) && log[B] != log[C] -> log[B] = log[C]; printf("B catches up\n") }
	:: d_step { !dead && !committed && Has(log[B], RESTART) -> committed = true; log[C] = log[C] | Bit(NEW); printf("C commits the Restart\n") }
	:: d_step { !dead && Has(log[B], NEW) -> promised = promised | Bit(NEW); printf("C acknowledges a write\n") }
	:: d_step { !dead -> dead = B; log[B] = 0; printf("B dies\n") }
	:: d_step { !dead -> dead = C; log[C] = 0; printf("C dies\n") }

	:: d_step {
		leftOut && (Needs(keep, committed) || dead && Pending) ->
		leftOut = false; log[A] = 0;
		printf("A is erased\n")
	}
	:: d_step {
		leftOut && Needs(stalled, dead) && Needs(give_way, !Pending) ->
		leftOut = false;
		printf("A joins the recoveryGeneration with its log\n")
	}
	:: d_step { dead && !leftOut && MayWin(A, Survivor) -> lead(A) }
	:: d_step { dead && !leftOut && MayWin(Survivor, A) -> lead(Survivor) }
	od
}
