// Package region groups the packages that act for a region as a whole, rather than for one shard.
//
//   - directory is the Raft group that knows the region's machines and where each shard is.
//   - placement computes where shards should go.
//   - lease holds the region's right to acknowledge writes, and grants the other region's. It decides that the region
//     takes over (lease/takeover.go).
//   - witness is the process at a third site that grants leases while the regions cannot reach each other.
//   - failover then decides when each shard takes over or rejoins (failover/decide.go), and sees moves, failbacks and
//     takeovers through.
package region
