# 736. The changes command hid undone

**How it showed.** After a restore into a new cluster, a consumer of `homeport changes` kept a tenant that the cluster
no longer had.

**Cause.** The command printed a page's items, and never looked at its `undone`. The manual of `Follow` did not
mention it.

**Fix.** The command says so on standard error, with what to do. So does the manual.

**Cost.** None.

**Test.** `TestChangesSaysThatAPageIsUndone`.

**Found by** an independent test of the clients, made by a model.
