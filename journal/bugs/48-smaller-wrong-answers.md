# 48. Smaller wrong answers

## An answered vouch was missing from the audit trail

The directory's leader answered as soon as it had proposed the record, and died before that was committed. A vouch, a clearing of losses and a change of quota are now answered only after their
record is committed (`AuditAndAnswer` in `directory/audit.go`). That costs a round of Raft. They are `unavailable` if it fails, except for a vouch for the disks: that must work while the directory cannot commit,
and it is then only in the nodes' logs. The test is `TestAnAnsweredVouchIsAuditedThoughTheLeaderDiesAtOnce`.

At first a change of quota was answered as done though its record had failed, as a tester saw in the code. It is still made then, but the answer asks for a repeat, which records it.
The test is `TestAChangeOfQuotaIsNotAnsweredAsDoneUntilItIsAudited`.

## The limit of 24 MiB counted a record once for each operation

A commit that wrote one record of 30 KB a thousand times was `too_large`. The undo does keep the record once for each operation, so the count could not simply be changed. Such a commit is now condensed to one operation
for each record, with all of their conditions (`shard/condense.go`), and the log shows it so. The command has a new flag for that, so an old one in a Raft log applies as it did. The replay of a stranded write is not condensed.
The test is `TestACommitThatWritesOneRecordManyTimesReplacesItOnce`.

## An empty tenant had 121 bytes

A record was lost on every replica, together with the bytes that give its length, so its deletion took too little from the tenant's size. A write that leaves a tenant with no records now leaves it with no bytes (`shard/quota.go`).
The test is `TestATenantThatIsEmptiedHasNoBytesThoughARecordsLengthWasLost`.

While the tenant had other records, the count stayed too high by that record's length. So the write that replaces a tenant's last lost record now counts all that the tenant holds, and its entry carries the difference.
That reads the tenant's records once, during which its shard applies nothing else. While the tenant has other lost records the count is still too high, since only the sum of their lengths is known.
The command has a new flag for that, so an old one applies as it did. The test is `TestTheDeletionOfARecordWhoseLengthWasLostFreesItsBytes`.

**Found by** an independent review of `cd3f5b49`.
