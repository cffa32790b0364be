# 15. A restarted leader had forgotten its damage, and let the only sound copy be erased

**How it showed.** A record was damaged on every replica but one, whose node was down and had been replaced. The operator restarted the region and that node together.
The node erased its replica, and with it the only sound copy.

**The cause.** A replica that has moved away stays for as long as its leader reports damage. Damage is listed only in memory, so a restarted leader reported
none until its scrub, at 32 MiB a second, had got that far.

**The fix.** A store is not known to be sound until it has been scrubbed, and until every file that failed has been swept (`Space.Unchecked`).
A leader reports that it may lack values until then (`lacksValues` in `replica/stand_ins.go`).

**The test** is `TestAReplacedNodeKeepsItsReplicaUntilItsLeaderHasBeenScrubbed`.

**What it cost.** After the leader's node has started, or has met new damage, a replica that has moved away takes up its disk until that scrub ends: about half a minute for each GiB on the leader's node.

**Found by** an independent review of `cd3f5b49`.
