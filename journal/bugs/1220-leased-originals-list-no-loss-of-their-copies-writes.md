# 1220. Originals that keep their lease list no loss of their copies' writes

**It stands,** as an exception in `docs/promises.md`.

**How it showed.** Copies of East's disks wrote on a false `former_machines_off`, while the originals kept their lease. The copies and West's disks were then lost. West's logs were listed, with the lost write's tenant and time, and the alarm was raised. But East's log was not listed, which breaks G1. If the copies never met the real cluster, nothing is listed.

**Cause.** A region allows for a successor only after a restart or [a lapse of its lease](1061-a-lapse-that-the-witness-ended-listed-no-loss.md).

**An attempt that was not kept.** Five seconds without an answer from the other region counted as a lapse: three lines in `lease/lapse.go` and `keeper.go`. That listed the first case, with a witness and without one. But to the originals that case is a plain loss of West's power or disks. So each such outage then listed all the logs of the region that had stayed sound, and two stories that demand otherwise failed: `TestALossThatWasClearedBeforeItsEndIsListedAgain` and `TestAnOldKeyIsRefusedBeforeThePeerShardHasToldOfItsLoss`. The list would no longer say which region's writes to check. And the second case still listed nothing.

**Why no fix covers the second case.** No machine that is left has had a message from the copies, or heard the word, or seen a fault. The run is a healthy cluster's, which must list nothing (V11). The copies cannot wait either: they see just what they would if the word were true.

**Tests.** `TestOriginalsThatKeptTheirLeaseListWhatCopiesWrote` and `TestWhatCopiesWroteOnANetworkOfTheirOwnIsListed` are marked. `TestTheOtherRegionsLossHasTheTenantAndTimeOfWhatCopiesWrote` demands what the operator is told in the first case.

**Found by** a reading of bug 1061's fix, and shown by stories, both made by a model.
