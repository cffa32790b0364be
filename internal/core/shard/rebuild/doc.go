// Package rebuild makes a shard's damaged values whole again. Package replica decides what to repair and whom to ask,
// but knows nothing of what a value holds, so it is given the functions here (replica.Config).
//
//   - Recall finds in one replica's store what another has lost, though the two lay it out differently.
//   - FromProposals and Scavenge restore a value's documents from other values, and from the Raft log.
//   - Splice and Adjoins join the keys of several replicas, when none is whole.
//
// Whatever is offered for a damaged value is only a guess, until it has that value's checksum. Nothing here writes.
package rebuild
