# 2351. The archive's first copy fell behind the peak

**How it showed.** With 60 million records on 2 x 12 machines, the first copy stood still through a cut. It then read at most 20,000 of 25,000 writes a second, and had nothing to restore for 21 minutes. Its folder took twice the size that it reported, and filled the disk.

**Cause.** By reading. The archive had four pages under way, of a thousand writes each. At a fifth of a second a page, that is the 20,000 that was seen. The feed gives no records while a log has a backlog, so the copy never went on. The reported size left out merged files, whose parts stay for five minutes, even on a full disk.

**Fix.** A generation has a partition for every three shards, from 4 to 32: 16 at 48 shards. Each line has the folder's true size, and a full disk has the spare parts deleted at once.

**Tried again,** at 3% of that load, with both regions, the load and the archive on three cores: 48 shards, 900,000 records and 750 writes a second. The link was cut for 20 s, two seconds into the first copy. The copy stood still, and was whole within 10 s of the heal. The lag then stayed under 2 s, and each line's size of the folder agreed with `du`. That load is too small to show the old limit.

**What is left.** The fix has not been run at that size, and the time of a page there is inferred. A copy still waits through a cut: the feed gives nothing that a takeover could strand, and no time after the cut's beginning could be restored anyway.

**Cost.** Up to 32 pages of 4 MiB in the archive's memory, for each generation that runs.

**Tests.** `TestALargeClusterIsKeptUpWith`, on a model of the feed, and `TestAFullFolderGivesUpItsSpareFilesAtOnce`.

**Found by** a model, testing on real processes.
