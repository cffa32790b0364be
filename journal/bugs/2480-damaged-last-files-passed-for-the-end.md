# 2480. Damaged last files passed for the archive's end

**How it showed.** With its last files damaged, `--at end` would rebuild a cluster without their writes and exit with 0, and `history` would not warn.

**Cause.** An unreadable end was taken for a file that is being written, however many files it had.

**Fix.** Two or more such files refuse `--at end`, which then names the times that the archive has. `history` warns, and the dry run fails.

**Cost.** None. One damaged file, of a second's writes, still cannot be told from what a kill leaves.

**Test.** `TestDamagedLastFilesAreNotTakenForTheEnd`.

**Found by** a model, by reading.
