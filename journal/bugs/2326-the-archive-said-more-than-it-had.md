# 2326. The archive said more than its folder had

**How it showed.** The dry run passed a folder with a damaged earlier copy. An archive whose folder was replaced called itself current for a minute. `history` printed versions twice.

**Cause.** The dry run opened one generation. After a failed listing the archive did not look for 60 s, and added files to a chain that was gone. `history` knew an overlap only by a generation's first event.

**Fix.** `--at end --dry-run` reads every file of every copy. No file is written unless the one before it exists, and the lag stops at a chain's first hole. `history` knows an overlap by its times, and remembers which tenants it has seen deleted.

**Cost.** That dry run reads the whole folder. Each file takes one more `stat`.

**Test.** `TestAVerificationFindsAnySpoiledFileOfAnEarlierCopy`, `TestAnArchiveSaysOnlyWhatItsFolderHas`, `TestAHistoryTellsNothingTwiceWhereCopiesOverlap`.

**Found by** a model, testing on real processes.
