// Package peers knows which other nodes are up, and which process and disk each of them runs on. It knows no Raft group.
//
// Two nodes exchange heartbeats for as long as either wants to (heartbeat.go). A peer is up while each hears the other,
// and is given up after a silence that depends on its record (silence.go). A heartbeat counts only if it comes from
// the latest disk that has run under its sender's name (disks.go), and not from a second machine that claims the name
// while the first still runs (duplicate.go).
//
// Package replica gives each Peer a Watcher, which adds what it has to say to the heartbeats, and is told of changes.
// Everything here runs on the loop.
//
// # Invariants
//
//   - A peer is heard only once its disk's ID is durable here, and no earlier disk is ever heard again.
//   - A Watcher is told that a process has ended before anything from its successor is passed on.
//   - Silence is counted in Ticks, so a node never blames its own pause on its peers.
package peers
