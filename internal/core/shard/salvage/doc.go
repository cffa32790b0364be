// Package salvage reads a stale or damaged replica's keys, and yields what its group lacks as items for the ledger.
// It changes no key. The group's leader judges each item again as it files it (shard/reads/rescue.go).
//
// An Audit compares the replica's two logs with the group's (coverage.go), and takes each missing write from the best
// place that still has it:
//
//   - its entry in a log (logs.go), or its item in the replica's own ledger (ledger.go);
//   - the records that it left, if the entry is trimmed or damaged (records.go);
//   - its command in the Raft log (commands.go);
//   - the store's files, where the index that led to it is destroyed (unindexed.go).
//
// A delete leaves no record, so an audit also lists the records that there are (key_lists.go). Tenants and operators'
// decisions are yielded too (creations.go, deletions.go, decisions.go). A replica that has diverged yields all its
// writes (diverged.go).
//
// Damage never stops an audit. It goes on, and says at the end that it was not whole (damage.go).
package salvage
