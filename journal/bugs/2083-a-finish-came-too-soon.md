# 2083. `upgrade finish` was refused just after the last restart

**How it showed.** Twice, a script ran it within a second of `/readyz` or `status --wait`. It said that West's nodes ran the old release, which they no longer did.

**Cause.** A node is ready a moment before the other region has heard what it runs.

**Fix.** The command repeated a refused order for two seconds, which left the bug to HTTP and to the client. The directory's leader now does that for every caller. So a true refusal takes two seconds.

**Test.** `TestAnUpgradeCanBeFinishedAsSoonAsTheLastNodeIsReady`, which replaces the command's own.

**Found by** a model that scripted the upgrade on real processes.
