# 981. A takeover between a backup's two listings went unreported

**How it showed.** East listed a tenant with a write that had not crossed, and West listed it after taking over. The backup lacked the write, with no warning. And if a listed creation was stranded and its name given away, the backup had the other tenant in its place, and only warned.

**Cause.** The higher epoch was taken to include the lower. After a stranded token, `source.begin` read whichever tenant had the name.

**Fix.** Where the listings differ in their epochs, the other's token is asked about too. A backup also warns if the term rose while it listed. A namesake no longer stands in: the backup names the undone tenant, and fails.

**Cost.** One status from each region, and one read for each tenant that was moving.

**Test.** `TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce` and `TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName`.

**Found by** a review of the fixes of backups, made by a model.
