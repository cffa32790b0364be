# 2316. Going back to 0.3.0 condemned a replica, and broke a gateway's list

**How it showed.** After a tenant's deletion in a mixed cluster, the first node that went back to 0.3.0 showed `replica_differs`. A newer gateway before nodes of 0.3.0 answered `GET /v1/credentials` with `invalid`.

**Cause.** A purge deletes a range in every table, also in those that 0.3.0 lacks, and the running checksum counts each. The Go client asked an old node again for all credentials only in a method that a gateway does not use.

**Fix.** Below level 4 a purge's effects are `Unsure`, so the replicas compare, and adopt the old release's checksum. The second question is asked in `Client.Send`.

The test that applies 0.4.0's recorded logs on this release also compares what each entry adds to the running checksum. So a new table cannot part these two releases in the same way.

**Test.** `TestAPurgeThatTheThirdReleaseCountsOtherwiseIsCompared`, `TestAPageOfCredentialsIsCutFromAllThatAnOldNodeGives`.

**Found by** a model, testing on real processes.
