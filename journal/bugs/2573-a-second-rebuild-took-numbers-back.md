# 2573. A second rebuild took epochs and numbers back

**Open if the cluster's first recovery falls between the backup and the rebuild.**

**How it showed.** A restored tenant was backed up, and its cluster then had its first epoch bump. A rebuild from that backup gave it an epoch and numbers 10¹³ below those that clients had seen. None was given twice.

**Cause.** A restore skips by the date, since nothing rises as fast as the calendar. But a first bump adds 10¹³, and a first recovery the whole date's worth. A restored tenant is at the date's worth already.

**Fix.** A restore allows for a first bump on top of what was saved (`numbering.AfterRestore`).

**What was tried for a recovery.** Adding the date's worth to what was saved passes it. But that adds 6.5 × 10¹⁴ at each rebuild in 2027, and 3 × 10¹⁴ more for each later year. So 13 rebuilds would use up a tenant's numbers today, and three in 2035, which stops it for good. A rebuild from an older backup would also fall back by that much. The true fix has a recovery count the date that a restore has counted already. That changes how every epoch and shift is worked out, in a way that must not depend on the order of raises, and was only worked out on paper.

**Cost.** A tenant skips 10¹³ further each time that it is restored from a backup of a restored one. For 11 days after that, a rebuild from a backup of its first life is lower.

**Test.** `TestASecondRestorePassesTheFirstEpochBump`. `TestASecondRestorePassesTheFirstRecovery` is marked.

**Found by** a model, testing on real processes.
