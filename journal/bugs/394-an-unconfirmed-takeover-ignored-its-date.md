# 394. An unconfirmed takeover ignored its date

**How it showed.** On true words alone, a tenant's epoch fell from 10¹³ to 32,004.

**Cause.** Two of West's nodes went on from disks that lacked an epoch bump, and West took over while its directory still waited. Such an order takes its generation from its date.
But that was done only for a region that had been down. The third node had stayed up, and had passed its uptime on to the new directory.

**Fix.** A directory that waits takes over as one that has been down (`supposeDeposed` in `lease/takeover.go`).

**Test.** `TestAnUnconfirmedTakeoverTakesItsDateThoughAMachineStayedUp`.

**Cost.** None.

**Found by** the simulator: seed 3074003485, on a branch that splits shards.
