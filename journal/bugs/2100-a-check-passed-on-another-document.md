# 2100. Before an upgrade was finished, a replayed check passed on another document

**How it showed.** Seed 10073010310055. An item said `guard`, since its check named the ETag of a stranded add, and an edit beneath that add was refused. A bulk replay made it all the same.

**Cause.** Until an upgrade is finished, replicas apply as 0.3.0 does, where an ETag matches any remake of its write. So the leader rehearses a replay first, by [this release's rules](../decisions/no-add-rests-on-an-override.md). It did that only for commits with an add, but the rule for ETags covers every check.

**Fix.** It also rehearses an item that checks an ETag (`mayBeMisjudged`).

**Test.** `TestACheckBeforeTheUpgradeMatchesNoEditThatLacksTheEditsBeneathIt`.

**Found by** the simulator, with a random seed.
