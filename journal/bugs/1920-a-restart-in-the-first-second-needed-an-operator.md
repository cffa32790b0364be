# 1920. A restart in a cluster's first second needed an operator

**How it showed.** With two sites, two of East's processes were killed within a second of the founding, and started five seconds apart. East then waited for `homeport recover`.

**Cause.** A node saves its cluster maps at most once a second, and its first save had none of the other region. So the first process that returned could not ask West
whether a successor might be hidden, and went on in a new history.

**Fix.** A node [does not pause](../../internal/core/region/directory/clustermap_file.go) after a save that lacks the other region.

**Test.** `TestProcessesThatRestartSecondsApartBetweenTwoSitesListNoLoss`, which met it when timers changed.
