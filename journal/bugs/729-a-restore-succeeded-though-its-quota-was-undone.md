# 729. A restore succeeded though its quota was undone

**How it showed.** A restore set a quota in a cut, and a takeover stranded that. The command exited 0.

**Cause.** The last check asked the owners only about records.

**Fix.** It also compares each quota that the restore or import was to leave.

**Cost.** A restore also fails if somebody changes such a quota while it runs.

**Test.** `TestARestoreNoticesWhatChangedAfterItWasPlanned`.

**Found by** an independent test of the tools, made by a model.
