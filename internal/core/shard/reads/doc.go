// Package reads answers whatever only looks at a replica of a shard. It runs on any goroutine, beside the worker that
// applies commands, and waits for neither that nor the loop.
//
// Replica.Read begins a Reading (reader.go), which takes the published view, and then reads the store. serve.go hands each
// request to its file:
//
//	serve.go, records.go   gets, tokens, lists, and reads of many records
//	snapshot*.go           a tenant's records at one write, held while somebody pages through them
//	feed*.go, log.go       the change feed, and the raw logs
//	listing.go, ledger_*.go, losses.go   tenants, the ledger with its forecasts, and losses
//	digest.go              what `homeport verify` compares
//	rescue*.go, salvage.go, damage*.go   what the leader reads before it proposes a recovery or a repair
//
// Invariants:
//   - The view of a Reading is no newer than anything that the store shows it.
//   - An answer shows one tenant after one write, and its token names that write.
//   - A read counts only if the records were fit to show from its start to its end. So nobody sees a tenant half undone, or
//     half replaced by a re-seed.
//   - An Answer says how far the response may be trusted. The router decides whether to give it, wait, or ask elsewhere.
package reads
