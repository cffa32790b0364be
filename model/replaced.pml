// The first East runs on, out of West's sight, and may be vouched for. West replaces it with a second, and the witness may hear of that late,
// or restart. Asks take any time to arrive.
//
// Promise: the witness never serves the first East once West has taken its tenants over for the second.
//
// A word is true: it is given only before the second East is founded. West has never heard the incarnation that was vouched for, so that
// is in no list. Leases are left out, since foundings.pml waits them out. The code is in internal/core/region/witness/boot.go and lease/word_age.go.

#include "rules.h"

#define FIRST  0
#define SECOND 1
#define NONE   2

mtype:rule = {
	word_is_later, // a word counts only if it is later than the witness's reading of West's choice
	dated_by_echo, // the witness dates a word by the ask's echo of its clock, and not by the ask's arrival
	one_choice,    // a word that was found to overrule one choice counts against no other
	release_reads  // a reinstatement that releases the vote tells the witness which founding it is for
}

byte clock = 1;            // ticks when the witness reads a choice, and at the word
byte choice = FIRST;       // West's
bool founded, isSurvivor, reinstated, taken;

byte word;                 // when the first East was vouched for, or 0
byte overrules = NONE;     // in its lease record
byte askMade;              // when the ask that is under way was made, or 0

bool voted;                // at the witness
byte known = FIRST, since; // the choice that it has read, and when
byte dated;                // its best date for the word

#define Read if :: known != choice -> known = choice; clock++; since = clock :: else fi
#define Later (dated != 0 && Needs(word_is_later, dated > since))
#define Served (known != NONE && !voted && (word == 0 && known == FIRST || Later || overrules != NONE && Needs(one_choice, overrules == known)))

active proctype regions() {
	do
	:: d_step { word == 0 && !founded -> clock++; word = clock; printf("the first East loses power, and is vouched for\n") }
	:: d_step { word != 0 && askMade == 0 -> askMade = clock; printf("it sends an ask, with the word's age\n") }
	:: d_step {
		askMade != 0 ->
		byte date = (Keeps(dated_by_echo) -> word : clock + 1 - (askMade - word));
		dated = (date > dated -> date : dated); askMade = 0; date = 0;
		printf("the ask arrives\n")
	}
	:: d_step { known != NONE && Later -> overrules = known; printf("the first East records what its word overrules\n") }

	:: d_step { !founded -> founded = true; printf("East is founded again\n") }
	:: d_step { known != NONE && !isSurvivor && !reinstated -> voted = true; isSurvivor = true; printf("West takes over with the witness's vote\n") }
	:: d_step { founded && choice == FIRST -> choice = SECOND; printf("West names the second East\n") }
	:: d_step { choice == SECOND && (isSurvivor || known == SECOND) -> taken = true; printf("West's shards take over for the re-seed\n") }
	:: d_step { isSurvivor && taken -> isSurvivor = false; reinstated = true; printf("West reinstates East\n") }

	:: d_step { Read; voted = isSurvivor; printf("the witness reads West's lease record\n") }
	:: d_step {
		reinstated && voted ->
		if :: Keeps(release_reads) -> Read :: else fi;
		voted = false;
		printf("an East tells it of the reinstatement\n")
	}
	:: d_step { clock < 8 -> known = NONE; dated = 0; voted = false; printf("the witness restarts\n") }

	:: d_step { taken && Served -> printf("the witness serves the first East\n"); assert(false) }
	od
}
