package router

// A shard's digest reads all of it, and keeps a processor busy for as long as that takes. A region's digest asks for
// those of sixteen shards at once. With a million tenants that left a small machine no time to renew its lease, so a
// node makes one at a time. They have a worker of their own, since other reads must not wait minutes for it.

// queueDigest makes a digest after those that were asked for earlier.
func (r *Router) queueDigest(read reading) {
	if r.digests = append(r.digests, read); len(r.digests) == 1 {
		r.runDigest()
	}
}

// runDigest makes the first of the queue, which stays there until it has ended.
func (r *Router) runDigest() {
	for len(r.digests) > 0 && r.digests[0].job.answered() {
		r.digests = r.digests[1:]
	}
	if len(r.digests) > 0 {
		r.runReads([]reading{r.digests[0]}, func() {
			r.digests[0], r.digests = reading{}, r.digests[1:]
			r.runDigest()
		})
	}
}
