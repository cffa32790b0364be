# 1143. A rejoin without room was said to need only time

**How it showed.** On nearly full disks a rejoin stalled, and `homeport status` said that it needed only time. A re-seed that could not fit mostly showed no `disk_full` alarm either.

**Cause.** The headline put a rejoin before a full disk. And an attempt at a re-seed is deleted once it has filled the disk, which ends that alarm until the next attempt has.

**Fix.** A node whose disk has been full during a re-seed raises `reseed_blocked` until that is done. Either alarm now comes before the rejoin in the headline, and leads to the runbook for full disks.

**Cost.** After the disks are grown, the alarm stays until the re-seed ends.

**Tests.** `TestAReseedThatDoesNotFitKeepsAnAlarmUpBetweenItsAttempts`, and two cases in `internal/verdict/verdicttest`.

**Found by** an independent test of full disks, made by a model.
