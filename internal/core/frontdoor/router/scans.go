package router

import "tidewell.dev/homeport/internal/core/frontdoor/quota"

// A shard's digest reads all of it, and keeps a processor busy for as long as that takes. A region's digest asks for
// those of sixteen shards at once. With a million tenants that left a small machine no time to renew its lease, so a
// node makes one at a time. They have a worker of their own, since other reads must not wait minutes for it.
// The same goes for a summary of the ledger.

// scanQueue is the digests and the summaries that wait for that worker.
type scanQueue struct {
	waiting quota.Queue[reading]
	running bool
}

// queueScan makes a scan in its quota account's turn.
func (q *readQueue) queueScan(read reading) {
	read.job.readingIn = &q.scans.waiting
	read.job.reading = q.scans.waiting.Push(read.job.account, read)
	if !q.scans.running {
		q.runScan()
	}
}

func (q *readQueue) runScan() {
	waiting := &q.scans.waiting
	q.scans.running = !waiting.Empty()
	if q.scans.running {
		read, _ := waiting.Pop(waiting.Next())
		q.runReads([]reading{read}, q.runScan)
	}
}
