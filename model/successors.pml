// A node of a Raft group of three is moved to another machine, and goes on with one voter on an operator's word. Both die. The node is
// started on its former machine, whose watermark still proves its folder, and goes on with the voter that was away.
//
// Promise: if the successor acknowledged a write, those two commit a Restart that is Lossy, and so raise their epochs.
// The code is in internal/core/raft/replica/absent.go.

#include "rules.h"

#define WAIT 3 // successorWait

mtype:rule = {
	suspect_successor, // two proved replicas that do without the third suspect a loss
	stayed_up,         // unless one has stayed up
	in_touch,          // and was current less than WAIT ago
	new_disk_waits     // a new disk takes writes without a voter only after WAIT
}

byte now, lastCurrent, movedAt;
bool away, restarted, moved, wrote;

#define InTouch (Needs(stayed_up, !restarted) && Needs(in_touch, now - lastCurrent < WAIT))

active proctype group() {
	do
	:: d_step { now < 3 * WAIT -> now++; lastCurrent = (away -> lastCurrent : now) }
	:: d_step { !away -> away = true; printf("c is cut off\n") }
	:: d_step { away && !restarted -> restarted = true; lastCurrent = now; printf("c's process restarts\n") }
	:: d_step { away && !moved -> moved = true; movedAt = now; printf("b starts on another machine\n") }
	:: d_step { moved && !wrote && Needs(new_disk_waits, now - movedAt >= WAIT) -> wrote = true; printf("a and b are vouched for, and write\n") }
	:: d_step { away -> printf("b starts on its former machine, and goes on with c\n"); assert(!wrote || Keeps(suspect_successor) && !InTouch) }
	od
}
