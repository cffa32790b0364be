// Package raft groups the packages that replicate a state machine within one region. They know nothing of
// ownership or of the other region.
//
//   - replica runs a node's many Raft groups on one log and one store.
//   - admission decides when a leader may propose, so that Raft's queues stay short.
package raft
