# 984. The restore of an old backup needed a dead region

**How it showed.** West had taken over from a dead East. A backup of 0.2.0 restored no existing tenant, and failed after 30 s.

**Cause.** The fix of bug 980 read a tenant's history with a quorum read in the client's own region. Such a read never goes to the other.

**Fix.** The tenant's owner is asked.

**Cost.** None.

**Test.** `TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce`.

**Found by** an independent test of the fix of 980, made by a model.
