// Package rules answers questions about a shard's keys, and changes none. Applying a command and answering a read both
// ask here, so a listing of the ledger and a replay cannot disagree.
//
// Most rules are methods of a Source, which reads one bank of keys: a batch that is being applied, the store, or a trial.
// What only the asker has in memory, such as the logs' state, comes through the interface Present.
//
//	commit_*.go        a commit's conditions, and working out its adds and merges
//	ledger_verdict.go  whether a stranded write may be replayed without force. Begin here for the ledger
//	ledger_*.go        each question that a verdict asks: order, retries, same keys, marks on fields, whose tenant
//	quota*.go, settings.go, scope.go, tenants.go   sizes, operators' decisions, and which tenant a name means
//	undo.go            reading what a write overwrote
//
// Invariants:
//   - A rule depends only on the keys, its arguments and the Source's feature level. It reads no clock, so every replica
//     reaches the same verdict.
//   - A rule does not return errors of reading. The Source keeps the first, and the rule goes on with what it has.
//     Whoever made the Source must look at Err before using any answer.
//   - A verdict may report a conflict needlessly, but never calls a replay clean that would undo a later write.
//
// In this folder a namesake is another tenant that has had the same name, a mark is what an edit leaves on a field, and a
// history is that of a Raft group.
package rules
