# 2081. `status --wait` did not wait for nodes that were starting

**How it showed.** A script followed the steps of the upgrade from 0.1.0: start every node, and run `homeport status --wait 5m`.
The command failed after 0.2 s with `connection refused`.

**Cause.** Every command first knocks at the nodes, once, before its own work begins.

**Fix.** The knock is repeated for as long as `--wait` allows.

**Test.** `TestStatusWaitsForNodesThatDoNotListenYet`.

**Found by** a model that followed the changelog on real processes.
