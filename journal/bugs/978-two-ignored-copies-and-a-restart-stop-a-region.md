# 978. Two ignored copies and a restart stop a region

**Open.**

**How it showed.** Copies of two nodes ran beside the originals, and `duplicate_node` said that they were ignored. The third node restarted, and East was fenced until the copies were stopped and `recover` was run. No write was lost.

**Cause, by reading.** Which of two namesakes came first is known only in memory (`replica/namesake.go`), so a node that restarts may take the copies.

**No fix was tried.**

**Test.** `TestARestartBesideTwoIgnoredCopiesStopsNothing`, marked.

**Found by** an independent test of the core, made by a model.
