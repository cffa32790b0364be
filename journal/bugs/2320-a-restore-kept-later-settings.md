# 2320. A restore kept a later index and quota

**How it showed.** A deploy defined an expiring index that deleted ten orders. A restore to before it exited with 0, and the index deleted them again.

**Cause.** A restore only added settings, though the archive's page promised those of the time.

**Fix.** A tenant gets the saved indexes and quota, and loses any others. The other indexes go before the first record is written, and the command lists them before it asks. [The decision](../decisions/a-tenant-is-restored-whole.md) has the options.

**Cost.** A restore that changes indexes is refused in a cut.

**Test.** `TestARestoreGivesBackTheWholeTenant`, `TestWhatThePreviousReleaseSavedIsRestored`.

**Found by** a model, testing on real processes.
