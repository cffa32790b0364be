# 712. A replica was erased and never refilled

**How it showed.** A replica was erased for a later history, whose machines were then lost. A `both` write's token said `lost`, and the simulator's check was narrowed to let that pass.
The write was taken to be gone.

**Cause.** We found no such loss in the present code. An erased replica keeps its keys and its log until their writes are filed, deletes and overwritten puts too.
An item from a Raft log has no token, so the token says `lost`, and the check went by the token alone. Of some 1,900 fresh seeds, one failed it (3920000140), and its write was whole in the ledger.

**Fix.** `checkBothWrites` again demands that a write which one region kept is in force or in the ledger, and now looks in the ledger. A replica also no longer gives way to empty disks that
nobody has confirmed ([911](911-real-disks-gave-way-to-empty-ones.md)).

**What is left.** Such a token says `lost`, and its message points to the ledger. A put that was overwritten, and has left every log, is on no disk, so the check is made only in runs that keep their logs.

**Test.** `TestAReplicaThatIsErasedAndNeverRefilledFilesEveryWrite`.

**Found by** the project's simulator, made by a model.
