# 2344. A cut after a rejoin refused new tenants

**How it showed.** The link was cut within 10 s of a reinstatement. The survivor then refused every first write to the tenants that it had created during the outage, and the repeat of a safe write. After a change of leader that lasted for the whole cut.

**Cause.** Those entries were safe while the other region was deposed. Afterwards they are safe if the shard's log says that they were delivered. The reinstatement waited only until the leader knew that, and the log heard with the next tick.

**Fix.** The leader notes the delivery in the log at once, and the reinstatement waits for the log. The command exists at every level.

**Cost.** One more commit for each shard before a reinstatement.

**Test.** `TestWhatWasSafeInAnOutageStaysSoThroughACutJustAfterIt`.

**A second death** of the deposed region, between its rejoin and its reinstatement, was said to stop creations and safe writes until it returned. That was out of date: since [722](722-a-takeover-stranded-what-the-feed-had-shown.md) the survivor takes over again,
by itself if it has the witness's vote and otherwise on an order. `TestSafeWritesGoOnIfTheDeposedRegionDiesAgainAfterItsRejoin` shows it, and the manual is corrected. It was not tried on real processes.

**Found by** a model, testing on real processes.
