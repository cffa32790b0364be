// Package directory knows a region's members and where each shard is. It also keeps the region's
// credentials, the cluster's feature level (level.go), its audit trail, and a few small documents for the layers above.
//
// It has three parts, all behind [Service]:
//   - the state (state.go), replicated by one Raft group;
//   - the controller (controller.go), which runs wherever that group's leader is. It hears every node,
//     amends the cluster map and publishes it;
//   - the agent (agent.go), which runs on every node. It reports to the controller, and tells the node's
//     replica host where each group should be.
//
// The directory is off the request path: without a controller, nodes go on from the cluster map they have.
// Only its credentials expire, since they may have been revoked (credential_lease.go).
// An idle node exchanges one small message each way with the controller every beat, and the beat
// lengthens with the region so that the controller's work is bounded too.
//
// A host forms a group wherever it is placed on nodes that are all empty, and deletes replicas that are
// not placed. So a stale placement could form a second group, or delete a last replica. Against that:
//  1. A cluster map read from disk, or told by a peer, is used to find nodes and never to place a shard.
//  2. A node acts only on cluster maps from a controller that passed a barrier after the node asked for them.
//  3. A directory that restarted may have forgotten its last placements. It marks every group unsure,
//     which nobody acts on, until it has learnt from the nodes where that group is (census.go).
//  4. A placement changes one node at a time, and only once the others are voters (moves.go, stuck_moves.go).
//  5. The directory's own group is formed only after asking the region whether there is one (bootstrap.go).
//  6. A node obeys no second directory, and gives up no replica, unless the lease has put that in force (allegiance.go).
package directory
