# 1804. A value that was overwritten beside a drop stayed live

**How it showed.** Seed 80500500001 at `30c21319`. A node logged "a file is counted as live, but nothing points into it". That segment never went, so a deletion never said `purged`, and the tenant's documents stayed on the disk. No release had it.

**Cause.** A checkpoint had come to skip the search of a base that has only inline values. But a dropped range first merges the page's delta into that base, and with it values that lie elsewhere.

**Fix.** It searches after a drop.

**Test.** `TestAValueThatIsOverwrittenBesideADropIsReleased`.
