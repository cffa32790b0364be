// Package replica hosts a node's replicas of many Raft groups, on one store, one log and one fsync.
// It knows nothing of what the groups replicate.
//
// A Group (group.go) holds what all of a replica's work needs: its log, its keys, its Raft node and its role. The rest
// of its state belongs to its parts, each of which has one responsibility. The Group's declaration lists them.
//
// # A turn
//
// Proposals wait for a round (round.go). Rounds and messages only mark their groups as touched. A turn (turn.go) then
// does the work of all touched groups at once: it appends to the log, sends one message a peer, and gives what is
// committed to workers, which apply it (apply.go). A leader sends entries while it syncs them; acknowledgements and
// votes, its own included, wait for the sync (sync.go). A busy leader sends one of its two followers several rounds at
// a time (standby.go), and followers apply several at a time (lumps.go), giving way to all else
// (giving_way.go).
//
// # The disk
//
// All groups append to one log of our own (package wal), and that is all that a write waits for. What
// is applied stays in memory until a checkpoint takes it to the store (checkpoint.go): after a
// crash a state machine loads an older state and applies again. Segments of the log are given up once
// checkpoints have passed them (retire.go) and followers no longer need them (retain.go).
// Snapshots are streamed into tables that replace a replica in one step, if there is room (snapshot_room.go).
// A damaged replica is kept and mended (package repair, hold.go, gap.go), and entries that
// leave a log stay on the disk until it is sound (kept.go, rescue.go). A write that fails ends the
// process; some room is held back, so that it can start again on a full disk (folder/reserve.go).
//
// # Time
//
// Raft's own timers never run. Each pair of nodes that shares a group exchanges heartbeats (package peers),
// and elections follow from their absence (election.go). A group is looked after, once a
// tick, only while it has something left to do (lead.go); on a node with many, an idle one rests (rest.go).
// One policy says which replica
// should lead (package succession): the one with the smallest handicap, and among equals the first of the placement.
// Whether the node itself is fit to lead is for package health to say (health.go, owed.go).
// A roll call (rollcall.go) tells a leader when it last certainly led. Heartbeats also prove to each replica
// that it is current, and a node is ready only while all its replicas are (current.go).
//
// # Old and empty disks
//
// Raft assumes that a disk never forgets. We do not, so a replica passes through three states
// (compare.go):
//
//   - Suspect, from its opening. It takes no part in Raft.
//   - Compared, once every other voter has reported its term and log, or all but one that can be
//     spared (absent.go). It adopts the highest term, as if it had voted in it, and takes the best
//     log as a lower bound: it helps to elect no one, itself included, whose log is worse. Whatever it
//     once promised or acknowledged is thereby honoured, whether it remembers or not.
//   - Sound, once it has applied up to the end of that best log. Only now does it answer clients.
//
// If some other voter was not sound either, two may have forgotten the same entry. The replica
// then suspects a loss: it forces a new term, whose leader commits a Restart before anything else. A
// disk that turns up later with the forgotten entries is erased (lineage.go, rival.go), as is one that the
// group went on without, on an operator's word (recovery_generation.go). The Restart says whether entries can really
// have been lost, which is ruled out if the disks were proved current (watermark.go). If only a replica
// with no vote is left, the group goes on from that (revive.go).
//
// # Invariants
//
//   - Nothing is acknowledged, and no vote given, before it is synced.
//   - The loop waits for no disk and no worker. A group whose state machine is busy is held instead (busy.go).
//   - Only committed entries are applied, and a state and its applied index change together.
//   - A message is meant for one boot of a process. No other boot acts on it.
//   - A node is heard only on the latest disk that has run under its name (package peers).
//   - A learner's replica comes whole from the present leader, so it holds no rival history.
//   - A replica takes only committed entries until it knows that it is a voter (membership_change.go).
//   - A group has at most one voter more than its placement, and changes by one member at a time.
package replica
