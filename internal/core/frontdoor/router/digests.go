package router

// A shard's digest reads all of it, and keeps a processor busy for as long as that takes. A region's digest asks for
// those of sixteen shards at once. With a million tenants that left a small machine no time to renew its lease, so a
// node makes one at a time. They have a worker of their own, since other reads must not wait minutes for it.

// queueDigest makes a digest after those that were asked for earlier.
func (q *readQueue) queueDigest(read reading) {
	if q.digests = append(q.digests, read); len(q.digests) == 1 {
		q.runDigest()
	}
}

// runDigest makes the first of the queue, which stays there until it has ended.
func (q *readQueue) runDigest() {
	for len(q.digests) > 0 && q.digests[0].job.answered() {
		q.digests = q.digests[1:]
	}
	if len(q.digests) > 0 {
		q.runReads([]reading{q.digests[0]}, func() {
			q.digests[0], q.digests = reading{}, q.digests[1:]
			q.runDigest()
		})
	}
}
