# 175. A rejoin that was cut short dropped stranded quotas and homes

**How it showed.** East set a quota in a cut, and West took over. East returned and began to send its stranded entries. West died before the quota's had arrived, and East took over. At rest both regions had the old quota, and no loss was listed.

**The cause.** Only the region that receives a stranded setting made it again, and only if it owned the tenant. When West at last received this one, it was deposed.

**The fix.** A region keeps each setting that it undoes. If it takes over before the other is known to have all its stranded entries, it makes those again itself, unless a later decision has replaced them (`shard/undone_settings.go`).
So the quota is back at once, even if West never returns. If the tenant's creation was stranded too, the setting returns with the tenant.

West may have made only the first of two quotas again, in an entry that is stranded in its turn. That no longer replaces the second (`followsMadeAgain`).

We did not have West pass the setting back. That would wait for West, and could cross a failback.

**The tests** are the three named `…ThoughItsRejoinIsCutShort` in `internal/core/shard`.

**The cost.** A small value for each tenant whose quota or home was undone, which only a re-seed deletes. Such a takeover reads them all, and has one more entry for each that it makes again.

**Found by** an independent tester of the core, on real processes.
