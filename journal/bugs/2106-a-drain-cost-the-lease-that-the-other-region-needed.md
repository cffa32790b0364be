# 2106. A drain cost its region the lease that the other needed

**How it showed.** Seed 10191000312045. East lost its disks as West drained the three nodes of its directory. Both regions then took no writes until `homeport recover`, though a witness ran.

**Cause.** A directory keeps its lease only near the seats that the other region and the witness have noted, so a drain waits for each move to be heard. It waited only for the other region. A region that awaits confirmation notes new seats, but the witness notes none meanwhile. So West lost its lease, and could not confirm East.

**Fix.** While the other region waits, a move must also stay near the witness's seats (`outrunsWitness`).

**Test.** `TestADrainKeepsItsRegionsLeaseWhileTheOtherWaits`.

**Found by** the simulator, with a random seed.
