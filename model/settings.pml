// Whether there is a witness. Any node may be restarted with either setting, and any may come to lead its directory.
// Answers between the regions may be late.
//
// Promise: no region grants its own lease, as between two sites, while the other would take over on the witness's vote.
//
// The code is in internal/core/region/lease/settings.go.

#include "rules.h"

#define NOTHING 2

mtype:rule = {
	in_record,    // a leader follows the setting in the lease record, and not its own
	unsettled,    // a region that has changed its setting acts on neither
	other_agrees, // until the other region has answered that it has the same
	fresh_answer  // to an ask that was made after the change
}

typedef Region {
	bool node[2] = true;  // each node's own setting
	bool leader;
	bool agreed = true, isUnsettled;
	byte answer = NOTHING; // the other region's setting, in an answer that is on its way
}

Region region[2];

#define me          region[_pid]
#define other       region[1 - _pid]
#define Witness(r)  (Keeps(in_record) -> r.agreed : r.node[r.leader])

active [2] proctype directory() {
	do
	:: d_step { me.node[me.leader] = !me.node[me.leader]; printf("%d's leader restarts, with a witness: %d\n", _pid, me.node[me.leader]) }
	:: d_step { me.leader = !me.leader; printf("%d has another leader\n", _pid) }
	:: d_step {
		me.node[0] == me.node[1] && me.node[0] != me.agreed ->
		me.agreed = me.node[0]; me.isUnsettled = Keeps(unsettled); me.answer = (Keeps(fresh_answer) -> NOTHING : me.answer);
		printf("%d agrees that it has a witness: %d\n", _pid, me.agreed)
	}
	:: d_step { me.answer = other.agreed; printf("%d asks, and the other answers %d\n", _pid, me.answer) }
	:: d_step {
		me.answer != NOTHING ->
		me.isUnsettled = Keeps(other_agrees) && me.answer != me.agreed; me.answer = NOTHING;
		printf("%d gets the answer, and is unsettled: %d\n", _pid, me.isUnsettled)
	}
	:: d_step {
		!me.isUnsettled && !Witness(me) && !other.isUnsettled && Witness(other) ->
		printf("in a cut %d grants its own lease, and the other takes over\n", _pid); assert(false)
	}
	od
}
