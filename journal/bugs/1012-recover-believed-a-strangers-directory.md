# 1012. `recover` believed a stranger's directory

**How it showed.** Three new nodes of East were started with themselves as founders, and listed beside the three that served. In a cut, `recover --yes` sometimes had West take over from an East that it took for empty. Between two sites, both regions then wrote.

**Cause.** It took a region's status from one node, drawn at random.

**Fix.** Before it shows a plan, and before each step, it asks every node of the cluster's file. If two directories of one region are being led, it stops and names their nodes (`recovery/directories.go`).

**Cost.** A node that hangs delays the plan and each step by up to 5 s. Nodes that the file does not list are still not asked.

**Tests.** `TestASecondDirectoryIsToldFromANodeThatHasOldNews` and `TestEachAddressGivesItsOwnStatus`.

**Found by** an independent test of the core, made by a model.
