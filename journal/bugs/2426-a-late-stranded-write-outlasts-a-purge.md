# 2426. A deleted tenant's late stranded write outlasts the purge

**Open.** It has no marked test yet.

**How it showed.** The kept seed 130601810743 failed at `1be1eccb`: 90 s after every fault had ended, a Raft log in West still had one document of a deleted tenant. Later changes of timing hide it again.

**Cause.** The document is in a batch of East's log, at an offset that the shard's purge had already covered. After that purge had ended, a second set of East's machines rejoined, and seems to have handed its writes over again. Such a batch passes through the Raft log whole, and nothing then asks for another purge: `endPurge` in `shard/apply/purge.go` does so only if a tenant was removed. That code is as in 0.4.0.

**What ends it.** Each node purges its Raft log an hour after it starts, and every twelve hours from then on.

**A fix to try.** From level 5, begin a purge of the logs whenever a rejoin brings a write of a deleted tenant, whether or not it is filed.

**Found by** the simulator.
