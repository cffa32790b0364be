// Package replica hosts a node's copies of many Raft groups, on one store, one log and one fsync.
// It knows nothing of what the groups replicate.
//
// # A turn
//
// Messages and proposals only mark their group as touched. A turn (turn.go) then does the work of
// all touched groups at once: it appends to the log, sends one message a peer, and applies what is
// committed. A leader sends entries while it syncs them; acknowledgements and votes, its own
// included, wait for the sync (sync.go).
//
// # Time
//
// Raft's own timers never run. Each pair of nodes that shares a group exchanges pulses (peer.go),
// and elections follow from those (election.go). A group is looked after, once a tick, only while
// it has something left to do (lead.go); an idle one costs nothing.
//
// # Old and empty disks
//
// Raft assumes that a disk never forgets. We do not, so a copy passes through three states
// (compare.go):
//
//   - Suspect, from its opening. It takes no part in Raft.
//   - Compared, once every other voter has reported its term and log. It adopts the highest term,
//     as if it had voted in it, and takes the best log as its floor: it helps to elect no one,
//     itself included, whose log is worse. Whatever it once promised or acknowledged is thereby
//     honoured, whether it remembers or not.
//   - Sound, once it has applied up to its floor. Only now does it answer clients.
//
// If some other voter was not sound either, two may have forgotten the same entry. The copy is
// then in doubt: it forces a new term, whose leader commits a Restart before anything else.
//
// # Invariants
//
//   - Nothing is acknowledged, and no vote given, before it is synced.
//   - Only committed entries are applied, and a state and its applied index change together.
//   - A message is meant for one life of a process. No other life acts on it.
//   - A learner's copy comes whole from the present leader, so it holds no rival history.
//   - A group has at most one voter more than its placement, and changes by one member at a time.
package replica
