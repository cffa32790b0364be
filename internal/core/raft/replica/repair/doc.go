// Package repair gets back what a damaged replica cannot read, from the other replicas of its group. It knows nothing
// of Raft, and changes no replica: it returns values, or writes a new copy of the keys beside the old one. Package
// replica decides when to use each way, and installs the result.
//
// The ways, in the order in which they are tried:
//
//  1. A Round (round.go) asks for values by key and checksum, in this region and then in the other. Each replica
//     answers from its Store (store.go). If none has a value whole, the round combines their damaged copies
//     (combine.go), and then has them search their logs. Progress (progress.go) paces the rounds, and Losses
//     (losses.go) lists what they sought in vain.
//  2. A Merge (merge.go) makes one exact checkpoint from several at the same index, when every index is damaged.
//  3. A Reassembly (reassembly.go) makes an inexact state with Holes (holes.go) from any checkpoints. It is fit only to
//     hand the group's last writes to the other region.
//
// The last two copy the keys in pieces (piece.go). Methods run on the loop, unless they say that they block.
//
// # Invariants
//
//   - A round takes a value only if it has the checksum of the one that was lost. So its source needs no trust, and no
//     leader, quorum or order is involved: three replicas that are each damaged somewhere else mend one another.
//   - A merge never mixes checkpoints of different states. Each key is either copied, or is known not to exist.
//   - Every key that a reassembly did not take from its first donor lies in one of its Holes.
//   - Damage that may pass, such as a read that the disk refuses, never makes a hole.
package repair
