// Package cache is what a replica of a shard keeps in memory, in front of its store.
//
//	Shared        what the loop, the worker and the readers all use, and which holds the next two
//	Tenants       the tenants' rows, as many as fit
//	View          the shard's state, as readers may know it
//	BloomFilter   which idempotency keys a table certainly lacks
//	Census        counts of the tenants
//	Trial         changes that are only being tried, over a snapshot of the store
//
// Invariants:
//   - What a cache holds never changes an answer, or the effect of a command. A missing row is fetched, and a filter that
//     is still being built lets every key through.
//   - Readers take no lock to find a row or a view. Each has two versions, ahead and behind, and the store is always
//     between them: the loop sets ahead before it commits a batch, and behind afterwards.
//   - A published row or view is never changed.
//   - The loop never reads the store to fill a cache, and never takes its lock.
package cache
