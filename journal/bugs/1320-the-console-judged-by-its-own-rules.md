# 1320. The console judged by other rules than `homeport status`

**How it showed.** With two of East's three nodes dead, the overview named no dead node, and showed East owning tenants that West had taken. With most shards leaderless it spoke only of lag. In a cut it did not warn against a failover.

**Cause.** The page had its own list of findings, in JavaScript, and looked mostly at its own region's status.

**Fix.** Both use package `verdict`: see [the decision](../decisions/one-verdict.md). A region that the later term shows to be taken over is said to own nothing.

**Tests.** `TestTheConsoleAndTheCommandGiveOneVerdict`, and "a takeover unheard" in `TestTheConsoleSaysWhatIsKnownOfTheCluster`.

**Found by** an independent test of the console, made by a model.
