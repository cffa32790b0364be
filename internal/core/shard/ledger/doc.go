// Package ledger says what an item of the ledger is: a write or a creation that a takeover stranded, or that was
// rescued from a disk, and on which an operator may decide.
//
// It names items so that they sort in their tenant's order (names.go), says which write each stands for (item.go),
// makes one from a bare command (commands.go), and reads them with their parts (reader.go).
//
// To file, judge or replay an item is to apply a command, so package shard does that: see its ledger.go, conflict.go
// and resolve.go.
package ledger
