// Package health judges whether a node that is alive is of any use. It reads no clock and sends nothing.
//
// Each node has one Judge, which is told how long the node's work waits, and what the other nodes of its cell report of
// theirs. Its Verdict is the only one: leadership, reads, placement and the status all follow it.
//
//	Hung  Its disk or a worker has stopped just now (hung.go), or its entries do not get committed and applied though
//	      its peers stand ready (progress.go). Leadership leaves at once.
//	Slow  It leads worse than a peer would (slow.go), or its machine's host is crowded (crowded.go). Leadership leaves.
//	Sick  It delivers far later than every peer, cannot be dialled (sick.go), or loses large packets (narrow.go). Reads
//	      leave too, and it is given no replica. If that lasts the status names it, and in the end its replicas are
//	      moved off.
//
// But for a crowded host, the judge does not ask what is wrong. It times four waits, which between them hold all that a request waits for
// (waits.go). A starved disk, processor, memory or link lengthens at least one. Whatever else holds a node up
// shows in the outcome (progress.go).
//
// # Invariants
//
//   - Only a node judges itself, and it declares the verdict. So no two nodes can each find the other worse.
//   - Slow and Sick are relative. A cell whose nodes are all alike has neither, however slow they are.
//   - Load is no sickness. Load delays some work and a fault delays all of it, so a node that is getting much done, or
//     much more than a peer, is judged by its shortest waits alone. A leader has more to do, so it first gives up its groups.
//   - A node that relapses is distrusted for longer each time, since it may look well only while it is spared.
//   - No answer depends on a verdict. A wrong one costs time.
package health
