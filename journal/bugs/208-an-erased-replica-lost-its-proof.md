# 208. An erased replica lost its proof, and its shard waited for an operator

**The last fix.** [A lease is given to a history](../decisions/a-lease-is-given-to-a-history.md). A restart of processes beside a missing voter begins no history, so that voter erases nothing. `TestAMachineMayDieWhileAReplicaThatMissedARestartIsRefilled` passes. Between two sites, the other region rules a successor out after a brief restart ([bug 244](244-one-reboot-during-a-restart-needs-an-operator.md)), and `TestBetweenTwoSitesAMachineMayDieWhileAReplicaIsRefilled` passes. After a real power loss the same story still waits for `vouch disks`, since only one voter then has anything. The rest of this page is what came before.

**How it showed.** In seed 2000761097, two of West's nodes restarted while a third was cut off, and went on without it. The third then erased its replicas.
Before they were refilled, one of the two was destroyed, and the other's process restarted. West waited for `homeport vouch disks`, as its alarm said, though no machine had rebooted. Nothing was lost.
The seed fails in the same way on `ab67e848`, before any fix of bug 192.

**Cause.** A shard goes on without a voter only if both others prove that they have forgotten nothing (`replica/absent.go`). An erasure clears that proof, and the watermark too.

**Attempt.** A replica that is erased only for a restart that it missed passed its proof on to the empty one. That mended the story, but in the seed one shard still had no leader.
Nor would such a proof outlive the process. It widened the rule that keeps acknowledged writes, to end a wait that is safe, so it was not kept.

**Tests.** `TestAMachineMayDieWhileAReplicaThatMissedARestartIsRefilled` was expected to fail. `TestAVouchEndsTheWaitOfAReplicaThatWasNotRefilled` shows the cure.

**Cost.** None.

**Found by** the simulator's random runs.
