# 1100. `recover` ignored `--keep`

**How it showed.** East was on disks that had taken over, and both regions had lost power. `homeport recover --keep west` had West rejoin, which undid its writes, and succeeded.
Where there was a fork, but it showed only after the first words, the command stopped and had to be run again.

**Cause.** The option was read only while a status listed `forked`. No fork shows until the directories have been recovered, and the word for those covered the shards too.

**Fix.** With `--keep`, the plan shows the choice from the start. Until a fork is listed, the command gives only the words that let the shards meet, and the word for a recovery names only the directories.
If it would need another, or every tenant is writable and nothing was chosen, it fails (`unusedChoice` in `recovery/run.go`).

**Cost.** A script that always passes `--keep` fails where nothing has forked, and so does a repeat after a success. The simulator's operator did that, and now passes it only for a fork that is listed.

**Tests.** `TestAChoiceIsRefusedWhereNothingHasForked` and `TestOneRunKeepsTheRealSideAfterARehearsal`.

**Found by** an independent test of the fix of 743, made by a model.
