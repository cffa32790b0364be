# 266. A region never found the other's new addresses

**How it showed.** West returned on its disks at other addresses. Writes and replication went on, but East's status said for good that the link was down.

**Cause.** East learns West's addresses by asking West's directory for its cluster map. It asked a leader that called from a new address once, and then searched only the addresses in its old map and its settings.
In that run West's leader stalled and was elected again just then, which would leave East with the old map. East's probes went on going there.

**Fix.** The search includes the leader that last called (`searchRemote` in `directory/link.go`).

**The test** is `TestARegionFindsTheOtherAtItsNewAddresses` in `test/stories/copies`, in which that one question is lost. The run on real processes was traced from its logs, and not repeated.

**Found by** a check of the promises on real processes.
