# 2324. A change of quota during a copy made a tenant unrestorable

**How it showed.** Every time of that copy was refused for the tenant, though the archive had reported no fault.

**Cause.** The feed gives a change of quota, index or home between the pages of a reset. The reader took any event for the end of an unfinished copy.

**Fix.** Such an event is applied, and the copy goes on. The files were sound, so those of 0.4.0 can be restored too.

**Cost.** None.

**Test.** `TestACopyGoesOnAfterAChangeOfSettings`.

**Found by** a model, testing on real processes.
