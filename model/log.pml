// The two logs of a shard: a tenant's creation, writes, planned moves, takeovers (rival ones, and
// by a region that is still rejoining), the undo in steps, late batches, the ledger and tokens.
// Nothing here relies on leases: a deposed region goes on writing until it hears.
//
// Promise: the inbox never meets an entry that does not follow; a token is served exactly if its
// write is there; and the regions come to rest equal, with every write in the order or the ledger.

#include "rules.h"

#define WRITES    3
#define MOVES     1
#define TAKEOVERS 2
#define LOSSES    false

mtype:rule = {
	unborn_owner,    // tenants not yet created have an owner
	take_uncreated,     // which moves in a takeover
	batch_term,      // a batch of another term is refused
	fence,           // a deposed shard refuses writes until it has applied the takeover
	inbox_waits,     // its inbox applies nothing during the undo
	newest_first,    // the undo goes newest first
	undo_handovers,  // and includes moves, creations and takeovers
	sound_takeover,  // a shard that is half undone does not take over
	raise            // the winner raises the epoch past the loser's
}
mtype:rule = { token_incarnation }

#define MayBeLost(w)   false
// Unless the tenant's very creation was undone, no epoch that a client has seen is still to come.
#define EpochIsPast(w) (token[w].epoch <= me.epoch || creationUndone)

#include "shard.h"

active [2] proctype region() {
	byte i, j;
	do
	:: clients()
	:: receive(peerShard)
	:: undoStep()
	:: read()
	:: d_step {
		peerShard.term > me.term && me.phase == sound && ForkOpen(peerShard, 1 - _pid) ->
		rejoin(peerShard);
		printf("%d rejoins term %d\n", _pid, Number(me.term))
	}
	:: d_step { !calm -> calm = true }
	:: atRest()
	od
}
