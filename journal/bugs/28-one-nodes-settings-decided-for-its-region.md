# 28. One node's settings decided for its region

**How it showed.** A node without `witness` came to lead its directory. In a cut it granted its region's lease while the witness let the other region
take over, and both wrote. A node without `manual-failover` took over unasked. Nothing warned of either.

**Cause.** The rules of the lease read the settings of whichever node led.

**Fix.** The settings are in the lease record, and the leader follows those (`lease/settings.go`). Each node tells the leader its own. They replace the
record's only when every member has the same, and until then the node logs an error and raises an alarm. Stopping such a node was rejected, since no rolling
restart could then change a setting.

The regions compare theirs too. While they differ on the witness, neither uses it and neither grants its own lease. The record then names a boot of the witness that
does not exist, so a witness that has kept running must register with both regions afresh.

**Tests.** `test/stories/requests/settings_test.go`.

**Cost.** While a witness is being added or removed, a cut stops both regions' writes. A member that is down holds a change up. The lease record and three
messages have a new field. A record without it is filled by the next leader, with the more cautious of its nodes' settings.

**Found by** an independent review of `cd3f5b49`.
