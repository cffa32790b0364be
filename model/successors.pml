// A node of a Raft group of three is moved to another machine, and goes on with one voter on an operator's word. Both die. The node is
// started on its former machine, whose watermark still proves its folder, and goes on with the voter that was away.
//
// Promise: if the successor acknowledged a write, that write is in force, or they commit a Restart that is Lossy, and so raise their epochs.
// No rule asks a clock, so the model has none. The code is in internal/core/raft/replica/absent.go.

#include "rules.h"

mtype:rule = {
	suspect_successor, // a replica that opens, and does without a voter, suspects a loss
	proved_voters      // so it does if that voter answers from a disk that is not proved
}

bool away, moved, wrote, emptied;

active proctype group() {
	do
	:: d_step { !away -> away = true; printf("c is cut off, or paused\n") }
	:: d_step { away && !moved -> moved = true; printf("b starts on another machine\n") }
	:: d_step { moved && !wrote -> wrote = true; printf("a and b are vouched for, and write\n") }
	:: d_step { !emptied -> emptied = true; printf("a loses its disk\n") }
	:: d_step { away -> printf("b starts on its former machine, and goes on with c\n"); assert(!wrote || Keeps(suspect_successor)) }
	:: d_step { away && emptied -> printf("b starts on its former machine, and a and c answer\n"); assert(!wrote || Keeps(proved_voters)) }
	od
}
