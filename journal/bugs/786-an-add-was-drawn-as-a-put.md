# 786. The console drew an add as a put

**How it showed.** "Overwrite" beside a stranded 97 wrote 17. A commit of an add and a put got no warning that the put
replaces its record.

**Cause.** The page drew only `ops`, which hold what an add or a merge once gave. A replay works `asked` out again.

**Fix.** Each record lists its operations as they were sent, checks included, and an old result is marked as such. The
dialog names the records that are replaced, deleted and worked out again. The page does not work out the new document,
which would take a second copy of `internal/edit`.

**Cost.** None.

**Test.** `TestTheLedgerShowsWhatADecisionWouldDo`, cases `an add and a merge` and `an add and a put`.

**Found by** an independent test of the console, made by a model.
