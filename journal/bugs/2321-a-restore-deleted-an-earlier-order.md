# 2321. A restore deleted an earlier order that had been replayed

**How it showed.** An order was acknowledged and stranded. A bad deploy began, and the ledger was replayed. A restore to before the deploy deleted the order, said `1 deleted`, and left its item closed.

**Cause.** The archive dates a replay when it is made, and a restore did not look at the ledger.

**Fix.** A restore in place lists the tenant's items that were written before its time and made again after it. It makes each on the saved records before it compares them (`replays.go`), so a repeat of the restore writes nothing. One that those records do not allow is named, and the command fails. [The decision](../decisions/a-tenant-is-restored-whole.md) has the options.

**Later.** A rebuilt cluster or a deleted tenant has no ledger, and there nothing named such a write. The feed now tells an archive when a replayed write was first made, and a restore names those that fall before its time (`past/replays.go`). Each file's summary counts its generation's replays, so only files that have some are read. A tenant whose creation was stranded too is named as well. The seeded model, given cuts, takeovers and replays, found one fault in that within 150 seeds: a replay into a later tenant of the name was missed for its low `seq`.

**What is left.** A named write is made again by hand: the archive has what the replay left in the damaged records, and not what was asked. It cannot name a replay that fell in one of its gaps, nor a client's own repeat, which the feed shows as a new write.

**Cost.** Two listings of the ledger for each tenant, two at a time, in a cluster that has had a takeover or a loss.

**Test.** `TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater`, `TestAWriteThatWasMadeAgainLaterIsKeptOnceOrNotAtAll`, `TestATimeBeforeAReplayNamesTheWriteThatItLacks`, and the seeded `TestEveryTimeIsRestoredWholeOrRefusedForCause`. A suspicion that a kept write ignores its checks was wrong (`TestAReplayIsKeptOnlyIfItsChecksHold`).

**Found by** a model, testing on real processes.
