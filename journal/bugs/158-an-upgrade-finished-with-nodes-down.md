# 158. An upgrade with no new level was finished with nodes down

**How it showed.** `upgrade finish` succeeded though a node was down or ran the previous release, if no node knew a higher feature level. The operator takes that as leave to use the new release's fields, which an older node ignores.

**Cause.** With no level to raise, the directory answered before it had looked at the members.

**Fix.** It is then refused unless every member is up, and all run the same release. A repeat while a level is being raised is accepted, as before.

**Test.** `TestAnUpgradeWithNoNewLevelNeedsEveryMemberToo` in `internal/core/region/directory`.

**Cost.** A repeat after the upgrade is refused while a node is down.

**What "up" means.** A second tester saw it succeed 1.5 s after two nodes of the other region were killed, since that region's last report counts for 3 s. Those nodes had been seen on the new release, so the result is that of a kill just after the command, which no check can rule out. This was left as it is.

**Found by** an independent tester of the operator's tools, by reading.
