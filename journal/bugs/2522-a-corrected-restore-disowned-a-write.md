# 2522. A corrected restore disowned a write that was in force

**How it showed.** A tenant was restored to before a sale, and then to after it. The sale's repeat was `idempotency_mismatch` and `not_applied`, and the new key that the answer advised sold twice.

**Cause.** The fix of [2328](../decisions/a-tenant-is-restored-whole.md#repeats-of-undone-writes) never took a run of undone seqs back. It also claimed to know that a write was gone, though a restore may stop halfway, keep a replay, or read a file that has the write.

**Fix.** The refusal's outcome is always `unknown`. A restore to an exact time also says when it has ended, and the restores that began after that time then stop counting. All of this is within level 5.

**Cost.** One more write for a tenant that is restored to a time. After a correction from a backup's file, or one during which the tenant's epoch changed, the repeat is still refused, as `unknown`.

**Test.** `TestARepeatFollowsTheRestoresThatTheRecordsComeFrom`, and `TestARestoreThatCorrectsAnotherConfirmsRepeatsAgain` on real processes.

**Found by** a model, testing on real processes.
