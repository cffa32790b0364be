// East is told, truly, that West is down. East's disks may hang at any step and its leader may change, so the operator may get
// no answer, and start West again. There is no witness.
//
// Promise: West does not write once East has taken over.
//
// The code is in internal/core/region/lease/requests.go and uptime.go.

#include "rules.h"

mtype:rule = {
	drop_late,     // a word that has waited too long is not proposed
	no_concession, // a leader concedes nothing while a takeover on a word is in its log
	settle_first,  // a later leader commits or discards that entry before it answers
	absent,        // a region that has been down grants its own lease only after a concession
	stay_down      // the operator's word: West stays down until the order is too old to be proposed
}

mtype = { ordered, dropped, logged, committed }

mtype word = ordered;
bool late;      // the order is too old
bool inherited; // the entry is an earlier leader's
bool up, present;

active proctype regions() {
	do
	:: d_step { !late -> late = true; printf("the order grows old\n") }
	:: d_step { word == ordered && Needs(drop_late, !late) -> word = logged; printf("East proposes the takeover\n") }
	:: d_step { word == logged && !inherited -> inherited = true; printf("East has a new leader\n") }
	:: d_step { word == logged && inherited -> word = dropped; printf("the entry is discarded\n") }
	:: d_step { word == logged -> word = committed; printf("the takeover is committed\n") }

	:: d_step { !up && Needs(stay_down, late) -> up = true; present = !Keeps(absent); printf("West is started\n") }
	:: d_step {
		up && word != committed && (word != logged || (inherited -> !Keeps(settle_first) : !Keeps(no_concession))) ->
		present = true;
		printf("East concedes, and the link is cut\n")
	}
	:: d_step { present && word == committed -> printf("both write\n"); assert(false) }
	od
}
