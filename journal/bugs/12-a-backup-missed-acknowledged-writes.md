# 12. A backup missed acknowledged writes

**How it showed.** A backup taken just after a write lacked it, with no warning: every time with `--region west`, and now and then with no flag.

**Cause.** A backup began by listing the tenants with ordinary reads, which a follower may answer up to 3 s late. With one region it warned only of a lag of over 2 s.

**Fix.** `GetTenant` and `ListTenants` take `latest`, and the shard's leader then answers after a quorum read. A backup starts from those. If it reads only one region, and the other is not deposed, it first waits up to 5 s for a status whose
lag proves that all earlier writes have crossed the link. Otherwise it warns.

**A hole in the first fix.** A gateway took a `latest` read to the other region while its own was unavailable. A backup or a [restore](10-restore-trusted-a-stale-copy.md) that was pointed at a gateway could then take the old copy
for the latest. Such a read now stays in the region that it was put to.

**Tests.** `TestALatestReadIsNotAnsweredByTheOtherRegion` in `client`, `TestALatestReadMissesNoAcknowledgedWrite` in `test/stories`, `TestABackupFromOneRegionHasWhatTheOtherHadAcknowledged` in `test/commands`, and the end of `restore-in-a-cut.txtar` there.

**Cost.** One quorum read for each shard and page of tenants, and about one round trip of waiting with `--region`. Two fields were added to the gRPC API.

**Found by** an independent review of `cd3f5b49`.
