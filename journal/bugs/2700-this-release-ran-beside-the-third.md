# 2700. This release ran beside 0.3.0

**How it showed.** It still works at level 3, and so admitted nodes of 0.3.0. Four known wrong answers need such a node: [sound replicas are condemned](1301-a-rejoin-condemned-sound-replicas.md), its leader lets [an order be restocked twice](../decisions/the-ledger-says-what-will-happen.md), it [raises false alarms](1561-every-start-raised-link-down.md), and its region [gives items other conflicts](../findings/the-callers-promises-checked-under-floods.md).

**Cause.** One constant, `release.Oldest`, said both which level a cluster may be at and which binaries may join it.

**Fix.** `release.OldestPeer` says the second. A node or a witness that does not know level 4 is refused at the hello, and both ends say `release mismatch` and whom to upgrade.
Level 3 still runs, so all that 0.3.0 stored opens, and so does a cluster of 0.4.0 whose upgrade was never finished. A folder that this release was started on by mistake goes back to 0.3.0.

To raise `Oldest` instead would have changed the level at a start, with entries of level 3 still to apply, and made that cluster of 0.4.0 stop.

What reconciled checksums with 0.3.0 is deleted: `replica/third_release.go`, the `Unsure` effects of [2316](2316-going-back-to-the-third-release.md), and their tests.

**Cost.** From 0.3.0 an upgrade goes through 0.4.0, or stops both regions. Three scripts that had shown bugs roll from 0.3.0 to this binary, and so cannot be set up: the two of 2316, and one that restores a backup from before `upgrade finish`.
All three pass with 0.4.0 as the old release. The gateway's also passes with this release's gateways before nodes of 0.3.0, and the backup's with a stop between 0.3.0 and this release.

**Tests.** `TestTheThirdReleaseIsRefusedAtEveryLevel`, and on the real binaries `TestWhatEarlierReleasesStoredOpensWhole/0.3.0/new,_one_node_first`.

**Found by** a model, by reading.
