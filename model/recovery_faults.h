// How the groups of recovery.pml start, stop and lose their memory.

inline copyDirectory(to, from) {
	to.history = from.history; to.peer = from.peer; to.generation = from.generation;
	to.takenOver = from.takenOver; to.shard = from.shard; to.retired = from.retired
}

inline copyShard(to, from) {
	to.writes = from.writes; to.recovery = from.recovery
}

inline found(p) {
	d[p].history = 1 + Region(p); d[p].peer = 2 - Region(p); d[p].generation = 1; d[p].shard = 1 + Region(p);
	s[p].history = d[p].shard; table[p] = d[p].history; witnessed[Region(p)] = d[p].history;
	copyDirectory(oldDirectory[Region(p)], d[p]);
	Add(directoryUp, p); Add(confirmed, p); Add(witnessTold, p); Add(predecessorOver, p); Add(shardUp, p); Add(shardConfirmed, p)
}

inline stopDirectory(p) {
	Remove(directoryUp, p); Remove(confirmed, p); Remove(leased, p); Remove(witnessTold, p); Remove(predecessorOver, p);
	d[p].survivor = false
}

inline stopShard(p) {
	Remove(shardUp, p); Remove(shardConfirmed, p); Remove(restarted, p); Remove(wantsBump, p); Remove(owns, p);
	grant[p] = 0; floor[p] = 0; table[p] = 0
}

// A group that starts on unproved disks begins a history. A directory does not know what it had granted.
inline startDirectory(p) {
	stopDirectory(p); Add(directoryUp, p); Add(grantsLinger, p);
	directories++; d[p].history = directories
}

inline startShard(p) {
	stopShard(p); Add(shardUp, p); Add(restarted, p);
	shards++; s[p].history = shards
}

// The disks in use change places with those on the shelf, so that a second swap puts them back.
inline swapShard(p) {
	copyShard(spareShard, s[p]); copyShard(s[p], oldShard[Region(p)]); copyShard(oldShard[Region(p)], spareShard);
	copyShard(spareShard, noShard);
	startShard(p)
}

inline swapDirectory(p) {
	copyDirectory(spareDirectory, d[p]); copyDirectory(d[p], oldDirectory[Region(p)]); copyDirectory(oldDirectory[Region(p)], spareDirectory);
	copyDirectory(spareDirectory, noDirectory);
	startDirectory(p)
}

// In a cut, East is vouched for on other machines, and writes. Those die, and it restarts on its former ones, whose disks are proved.
inline runElsewhere() {
	acknowledge(0); shards++; lastWriter = shards;
	timePasses();
	if :: Keeps(restart_bumps) -> Add(wantsBump, 0) :: else fi
}

#define Fault(condition, what) :: d_step { faults < FAULTS && (condition) -> faults++; what }

#define Faults \
	Fault(true, copyDirectory(d[1], oldDirectory[EAST]); startDirectory(1); printf("directory 1 starts on copies of old disks\n")) \
	Fault(true, copyShard(s[1], s[0]); startShard(1); printf("shard 1 starts on copies of 0's disks\n")) \
	Fault(true, swapDirectory(0); swapDirectory(2); printf("directories 0 and 2 return on other disks\n")) \
	Fault(true, swapDirectory(2); printf("directory 2 returns on other disks\n")) \
	Fault(true, swapShard(0); printf("shard 0 returns on other disks\n")) \
	Fault(true, swapShard(0); swapShard(2); printf("shards 0 and 2 return on other disks\n")) \
	Fault(true, swapShard(0); startShard(2); printf("shards 0 and 2 lose power, and 0 returns on other disks\n")) \
	Fault(true, swapDirectory(0); swapDirectory(2); swapShard(0); swapShard(2); printf("all of places 0 and 2 returns on other disks\n")) \
	Fault(!hasWitness && MayWrite(0), runElsewhere(); printf("East writes on other machines, and returns to place 0\n")) \
	Fault(!rehearsed, rehearsed = true; date++; oldShard[EAST].recovery = date; oldShard[EAST].writes = s[0].writes | Bit(WRITES); \
		printf("copies of both regions are recovered elsewhere, and East's go on the shelf\n"))
