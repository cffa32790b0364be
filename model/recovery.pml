// Who may go on after memory was lost: the five rules of docs/development/ownership.md, together.
//
// Each region has a directory and a shard, and East has machines for a second of each. Any group can lose power and
// return on its own disks or on older ones, and a copy of one can start while the original runs. Every message may be lost.
// There is a witness or there is none. The operator says only what is true.
//
// Promises: acknowledged writes have epochs that never fall; one epoch is written by one history; and whoever
// acknowledges a write has every write that both regions had, unless an operator has given that up.

#include "rules.h"

mtype:rule = {
	peer_remembers,  // 1: a directory's new history is confirmed only by a peer that holds a lease, or by an operator
	shard_remembers, // 1: a shard's new history is confirmed only by a peer shard that is confirmed and holds its grant
	bump_follows,    // 1: an epoch bump follows that confirmation
	declared_dead,   // 2: a predecessor that may grant its own lease is not waited out
	waited_out,      // 2: any other is
	witness_first,   // 2: that wait begins once the witness has retired it, and holds no vote for it
	one_history,     // 3: only a shard's present history is granted
	grant_runs_out,  // 3: a new history is granted once its predecessor's last grant has run out
	stays_retired,   // 3: a retired history is never the present one again
	granted_first,   // 3: a shard is confirmed only while it holds its grant
	word_granted,    // 3: that goes for an operator's word too
	inbox_granted,   // 3: it tells its peer shard that it has an entry only then
	meets_again,     // 3: after a directory's new history, each shard meets its peer shard again
	restart_bumps,   // 3: a restart that may have had a successor, of which no witness can tell, is followed by an epoch bump
	dated,           // 4: a recovery's generation is at least its date
	paced,           // 4: automatic raises do not outrun the calendar
	later_recovery,  // 5: of two forks, only the one with the earlier recovery gives way unasked
	renamed          // 5: a rehearsal's disks are refused
}

#define FAULTS 2
#define WRITES 2

// Places 0 and 1 are in East.
#define PLACES      3
#define Region(p)   ((p) / 2)
#define Twin(p)     ((p) == 2 -> 2 : 1 - (p))

typedef Directory {
	byte history;
	byte peer;          // the other region's history that it deals with
	byte generation;
	bool takenOver;     // it knows of the one takeover
	bool survivor;
	byte shard;         // the present history of its shard
	short retired       // a set of former ones
}

typedef Shard {
	byte history;
	byte writes;   // a set of writes that both regions had
	byte recovery  // the generation of the last recovery in its past
}

// What is on the disks, and on those on the shelf.
Directory d[PLACES], oldDirectory[2], spareDirectory, noDirectory;
Shard s[PLACES], oldShard[2], spareShard, noShard;

// Sets of places.
byte directoryUp, confirmed, leased, witnessTold, predecessorOver, grantsLinger;
byte shardUp, shardConfirmed, restarted, wantsBump;

byte grant[PLACES];  // the epoch that a shard's grant is for, or zero
byte owns;           // the places whose grant says that their region owns the tenant
byte floor[PLACES];  // the first generation in which the shard may write
byte table[PLACES];  // the directory's history under which it last met its peer shard

bool hasWitness;
byte witnessed[2];   // the history of each region that the witness serves
byte vote;           // the history that holds its vote, or zero

bit home;
bool tookOver, rehearsed;
byte faults, directories = 2, shards = 2, date = 1;

// What clients have seen.
byte lastEpoch, lastWriter, made, givenUp;

#define Add(set, p)    set = set | Bit(p)
#define Remove(set, p) set = set & ~Bit(p)

#define Deals(a, b)    (Has(directoryUp, a) && Has(directoryUp, b) && d[a].peer == d[b].history)
#define Meet(a, b)     (Deals(a, b) && Deals(b, a) && Has(confirmed, a) && Has(confirmed, b))
#define Owner(p)       (d[p].takenOver -> 1 - home : home)
#define Served(p)      (hasWitness && Has(confirmed, p) && witnessed[Region(p)] == d[p].history)
#define Remembers(p)   (Has(shardConfirmed, p) && grant[p] != 0)
#define BothRanOn(a, b) (!Has(restarted, a) && !Has(restarted, b) && grant[a] != 0)
#define MayWrite(p)    (Remembers(p) && Has(owns, p) && !Has(wantsBump, p) && grant[p] / 2 >= floor[p])
#define Lacks(a, b)    ((s[b].writes & ~s[a].writes) != 0)
#define Forked(a, b)   (Lacks(a, b) && Lacks(b, a))
#define GivesWay(a, b) (Has(restarted, a) && Needs(later_recovery, s[b].recovery > s[a].recovery))
#define Accepted(p)    (Has(shardUp, p) && Needs(renamed, !Has(s[p].writes, WRITES)))

#include "recovery_faults.h"

inline timePasses() {
	leased = 0; grantsLinger = 0; owns = 0;
	grant[0] = 0; grant[1] = 0; grant[2] = 0;
	predecessorOver = (hasWitness && Keeps(witness_first) -> witnessTold : directoryUp)
}

inline acknowledge(p) {
	printf("shard %d acknowledges a write under epoch %d\n", p, grant[p]);
	assert(grant[p] > lastEpoch || grant[p] == lastEpoch && lastWriter == s[p].history);
	assert((made & ~givenUp & ~s[p].writes) == 0);
	lastEpoch = grant[p]; lastWriter = s[p].history
}

inline commitHistory(a, b) {
	Add(d[a].retired, d[a].shard); d[a].shard = s[b].history; Add(grantsLinger, a)
}

inline confirmShard(a) {
	Add(shardConfirmed, a); Remove(restarted, a);
	if :: Keeps(bump_follows) -> Add(wantsBump, a) :: else fi
}

// What the groups in one place do by themselves.
#define Alone(p) \
	:: d_step { Has(confirmed, p) && (!hasWitness || d[p].survivor) -> Add(leased, p); printf("directory %d grants its own lease\n", p) } \
	:: d_step { Served(p) && vote == 0 && d[p].takenOver == tookOver -> Add(leased, p); printf("the witness grants directory %d a lease\n", p) } \
	:: d_step { Served(p) && !tookOver && Region(p) != home -> \
		tookOver = true; vote = d[p].history; d[p].takenOver = true; d[p].survivor = true; timePasses(); \
		printf("directory %d takes over, with the witness's vote\n", p) } \
	:: d_step { Served(p) && !Has(witnessTold, p) && (vote == 0 || vote == d[p].history) -> \
		witnessed[1 - Region(p)] = d[p].peer; Add(witnessTold, p); \
		printf("the witness retires all that directory %d does not deal with\n", p) } \
	:: d_step { MayWrite(p) -> acknowledge(p) }

// What directory a does for shard b, of its own region.
#define Near(a, b) \
	:: d_step { Has(confirmed, a) && Accepted(b) && d[a].shard != s[b].history && Needs(stays_retired, !Has(d[a].retired, s[b].history)) -> \
		commitHistory(a, b); \
		printf("directory %d commits the history of shard %d\n", a, b) } \
	:: d_step { Has(leased, a) && Accepted(b) && Needs(one_history, d[a].shard == s[b].history) && Needs(grant_runs_out, !Has(grantsLinger, a)) -> \
		grant[b] = 2 * d[a].generation + d[a].takenOver; \
		if :: Owner(a) == Region(a) -> Add(owns, b) :: else -> Remove(owns, b) fi; \
		if :: table[b] != 0 && table[b] != d[a].history && Keeps(meets_again) -> Remove(shardConfirmed, b) :: else fi; \
		table[b] = d[a].history; \
		printf("directory %d grants shard %d\n", a, b) }

// What the groups in place a do for those in place b, of the other region.
#define Across(a, b) \
	:: d_step { Meet(a, b) && !d[a].survivor && d[a].takenOver == d[b].takenOver -> Add(leased, b); printf("directory %d grants %d a lease\n", a, b) } \
	:: d_step { Meet(a, b) && d[a].survivor -> \
		d[b].takenOver = true; d[a].survivor = false; vote = 0; printf("directory %d reinstates %d\n", a, b) } \
	:: d_step { Has(directoryUp, a) && Has(directoryUp & ~confirmed, b) && !Deals(a, b) -> \
		d[a].peer = d[b].history; Remove(witnessTold, a); Remove(predecessorOver, a); \
		printf("directory %d deals with %d\n", a, b) } \
	:: d_step { Deals(a, b) && !Has(confirmed, b) && Needs(peer_remembers, Has(leased, a)) && \
		(hasWitness || Needs(declared_dead, b == Twin(b) || !Has(confirmed, Twin(b)))) && Needs(waited_out, Has(predecessorOver, a)) -> \
		Add(confirmed, b); d[b].peer = d[a].history; d[b].takenOver = d[a].takenOver; \
		d[b].generation = Max(d[a].generation, d[b].generation); \
		printf("directory %d confirms %d\n", a, b) } \
	:: d_step { Accepted(a) && Accepted(b) && !Has(shardConfirmed, b) && Needs(shard_remembers, Remembers(a) || BothRanOn(a, b)) && \
		Needs(granted_first, grant[b] != 0) && (!Forked(a, b) || GivesWay(b, a)) -> \
		s[b].writes = (Forked(a, b) -> s[a].writes : s[a].writes | s[b].writes); \
		s[b].recovery = s[a].recovery; confirmShard(b); \
		printf("shard %d confirms %d\n", a, b) } \
	:: d_step { MayWrite(a) && made < Bit(WRITES) - 1 && Has(shardConfirmed, b) && Needs(inbox_granted, grant[b] != 0) && !Lacks(a, b) -> \
		acknowledge(a); s[a].writes = s[a].writes | (made + 1); s[b].writes = s[a].writes; made = 2 * made + 1; \
		printf("shard %d has it too\n", b) }

// What East's directory a and East's shard b do with West's.
#define Together(a, b) \
	:: d_step { Meet(a, 2) && Has(leased, a) && Has(wantsBump, b) && table[b] == d[a].history -> bump(a, b) } \
	:: d_step { Meet(a, 2) && Has(leased, 2) && Has(wantsBump, 2) -> bump(a, 2) } \
	:: d_step { Has(directoryUp, a) && Has(directoryUp, 2) && Accepted(b) && Accepted(2) && \
		(!Has(confirmed, a) && !Has(confirmed, 2) || Has(restarted, b) && Has(restarted, 2) && Meet(a, 2)) && \
		(!Forked(b, 2) || GivesWay(b, 2) || GivesWay(2, b)) -> recover(a, b) }

inline bump(a, b) {
	d[a].generation = Max(d[a].generation, d[2].generation) + 1;
	d[2].generation = d[a].generation;
	if :: Keeps(paced) -> date++ :: else fi;
	floor[b] = d[a].generation; Remove(wantsBump, b);
	printf("the directories agree generation %d, for shard %d\n", d[a].generation, b)
}

// The operator powers East's other machines off, and says that what runs is all that is left.
inline recover(a, b) {
	if :: Keeps(word_granted) -> commitHistory(a, b); commitHistory(2, 2) :: else fi;
	stopDirectory(Twin(a)); stopShard(Twin(b)); timePasses();
	givenUp = givenUp | made & ~s[b].writes & ~s[2].writes;
	date++;
	d[a].generation = Max(Max(d[a].generation, d[2].generation) + 1, (Keeps(dated) -> date : 0));
	d[2].generation = d[a].generation;
	d[a].takenOver = tookOver; d[2].takenOver = tookOver;
	d[a].survivor = false; d[2].survivor = false; vote = 0;
	d[a].peer = d[2].history; d[2].peer = d[a].history;
	witnessed[EAST] = d[a].history; witnessed[WEST] = d[2].history;
	confirmed = directoryUp;
	if
	:: Forked(b, 2) && GivesWay(2, b) -> s[2].writes = s[b].writes
	:: Forked(b, 2) && !GivesWay(2, b) -> skip
	:: else -> s[2].writes = s[2].writes | s[b].writes
	fi;
	s[b].writes = s[2].writes;
	s[b].recovery = d[a].generation; s[2].recovery = d[a].generation;
	table[b] = d[a].history; table[2] = d[2].history;
	shardConfirmed = shardUp; restarted = 0; wantsBump = 0;
	printf("an operator recovers directory %d and shard %d with West, in generation %d\n", a, b, d[a].generation)
}

active proctype regions() {
	if :: hasWitness = true :: skip fi;
	if :: home = EAST :: home = WEST fi;
	d_step { found(0); found(2); printf("witness: %d; the tenant's home: %d\n", hasWitness, home) }
	do
	:: d_step { timePasses(); printf("every lease and grant runs out\n") }
	Alone(0) Alone(1) Alone(2)
	Near(0, 0) Near(0, 1) Near(1, 0) Near(1, 1) Near(2, 2)
	Across(0, 2) Across(1, 2) Across(2, 0) Across(2, 1)
	Together(0, 0) Together(0, 1) Together(1, 0) Together(1, 1)
	Faults
	od
}
