# 2083. `upgrade finish` was refused just after the last restart

**How it showed.** Twice, a script ran it within a second of `/readyz` or `status --wait`. It said that West's nodes ran the old release, which they no longer did.

**Cause.** A node is ready a moment before the other region has heard what it runs.

**Fix.** The command repeats a refused order for two seconds. Over HTTP the caller must do that.

**Test.** `TestAFinishOutlastsOnlyAShortRefusal`.

**Found by** a model that scripted the upgrade on real processes.
