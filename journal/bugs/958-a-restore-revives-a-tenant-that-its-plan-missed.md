# 958. A restore revives a tenant that its plan missed

**Open.** `TestARestoreLeavesATenantDeletedThatItsPlanDidNotSee` is marked.

**How it shows.** West creates a tenant in a cut, and a backup has it. A restore is planned in East. The link heals, the tenant is deleted, and the operator confirms. The tenant is back.

**Cause.** `Survey` and `DeletedSince` ask one region, and `findOrCreate` does not look for a deletion again.

**Seen with it,** open, and with no test yet:

- In a cut, one reused name of the other region's fails the whole plan, since `lacksWrite` needs its owner.
- A damaged tenant near its quota fails with `quota_exceeded`, since `pastDamage` puts before it frees.
- A backup of 0.2.0 skips a live tenant of a reused name after 40 moves, since `isOf` goes by a history that is bounded.

**Found by** an independent test of the fixes of backups, made by a model.
