# 174. A replaced shard wrote on its successor's lease

**How it showed.** In simulation. The machines of East's directory lost their disks while those of a shard were out of reach. East was founded again, and West took the shard's tenants over to re-seed it.
The shard's former machines then reached the new ones, but not West. They acknowledged writes under an older epoch than West's, until they found that their group had gone on without them.

**Cause.** Any node passes its share of the lease to any other of its region, whatever founding that is of. The takeover for a re-seed is in no failover term, so nothing else fenced the shard. It raised its epochs for the new directory's epoch bump, and wrote.

**Fix.** A share carries the count of epoch bumps with which its directory last began anew. A shard that is below it raises its epochs, and so writes, only once it has met its peer shard afresh (`awaitsFounding` in `mirror/upkeep.go`).
To tie the share to a founding would not have been enough: such machines join the new directory before they give up their replicas.
The date of a vouch passed between foundings in the same way, and could make an old word fresh. It now names the incarnation that it was for.

**Tests.** `test/stories/copies/borrowed_lease_test.go`, and `lease/word_test.go`.

**Cost.** After a region's directory has lost power, a shard that stayed up takes no writes until it has greeted its peer shard. If that is down or cut off just then, it waits for it, for `vouch region` or for a failover. The lease record and a share have new fields.

**Not covered.** This fix let a vouch or a takeover end the wait, and left reads alone: see [bug 190](190-a-replaced-shard-used-a-vouch-or-a-takeover.md).

**Found by** a developer, while fixing bug 26.
