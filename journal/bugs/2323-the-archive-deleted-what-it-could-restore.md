# 2323. The archive deleted what it could restore

**How it showed.** After a stop it read the missed writes, took a new copy, and deleted all that it had just read. And mending one empty file cost a deleted tenant all its history.

**Cause.** A generation was deleted by the time at which it began, however late it ended. Mending dropped all files after a hole, and read the logs again, which keep back a deleted tenant's writes.

**Fix.** A generation stays until the later ones have the last six sevenths of `--keep`. A chain that mending gives up is named in every later summary, and is neither merged nor deleted. A restore takes each tenant from the first chain that has it whole, and `history` looks erased writes up there.

**Cost.** After a stop, a deleted tenant stays in the archive for that much longer than `--keep`. Copies begin earlier by twice their own length, so that it does not otherwise. An abandoned chain takes room until its generation goes.

**Test.** `TestWhatWasCaughtUpOnAfterAStopIsKept`, `TestMendingKeepsWhatTheLogsNoLongerGive`, `TestEveryTimeIsRestoredWholeOrRefusedForCause`.

**Found by** a model, testing on real processes.
