// When a region is taken over unasked. East's directory stalls for any time, the rest of its nodes may stall or die with
// it, and East may have lost its way to West or to the witness, but not both. West and the witness each judge what they hear.
//
// Promise: East is not taken over while some node has gone on running, unless its directory has stalled for LONG. And
// it is taken over once nothing has run for SHORT, or the directory has not for LONG.
//
// This is about service only. clocks.pml and votes.pml show that a takeover is safe whenever it is asked for, with leases
// of any length. The code is Length.Lost in internal/core/region/lease/timing.go.

#include "rules.h"

#define SHORT 4
#define LONG  6

mtype:rule = {
	west_probes,    // West probes East's other nodes
	nodes_ping,     // and they ping the witness
	both_agree,     // West and the witness must both have lost East
	short_silence,  // a region that is wholly silent gets the short time
	long_silence    // and one whose directory is silent gets no more than the long one
}

#define WITNESS 0

byte stalled, dead;                     // how long the directory has not run, and no node has
bool ranThroughout = true;              // some node has run at every tick of the directory's stall
byte directoryAge[2], nodesAge[2];      // how long ago the witness and West heard each
byte cutOff = 2;                        // the judge that East cannot reach, if any

#define Older(age)  (age < LONG -> age + 1 : LONG)
#define Hears(j)    (j == WEST -> Keeps(west_probes) : Keeps(nodes_ping))
#define Lost(j)     (Keeps(short_silence) && directoryAge[j] >= SHORT && nodesAge[j] >= SHORT || Keeps(long_silence) && directoryAge[j] >= LONG)
#define TakenOver   (Keeps(both_agree) -> Lost(WEST) && Lost(WITNESS) : Lost(WEST) || Lost(WITNESS))
#define hear(j) \
	directoryAge[j] = (stalled == 0 && cutOff != j -> 0 : Older(directoryAge[j])); \
	nodesAge[j] = (dead == 0 && cutOff != j && Hears(j) -> 0 : Older(nodesAge[j]))

active proctype time() {
	select(cutOff : 0 .. 2);
	do
	:: atomic {
		if
		:: stalled = 0; dead = 0; ranThroughout = true; printf("all of East runs\n")
		:: stalled = Older(stalled); dead = 0; printf("East's directory stalls\n")
		:: stalled = Older(stalled); dead = Older(dead); ranThroughout = false; printf("all of East stalls\n")
		fi;
		hear(WITNESS); hear(WEST);
		assert(!TakenOver || !ranThroughout || stalled >= LONG);
		assert(TakenOver || dead < SHORT && stalled < LONG)
	}
	od
}
