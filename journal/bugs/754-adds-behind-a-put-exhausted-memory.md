# 754. Adds behind a large put exhausted memory

**How it showed.** A put of 1 MB, followed at once by 1,000 adds to that record, took all three replicas past their memory limit, and again at every start.

**Cause.** Admission weighed the adds by the tenant's largest applied document, which was none. They shared one Raft entry, and a job cannot end inside an entry.

**Fix.** A leader also counts the commits that it has proposed, and weighs a write when its turn comes. Proposals share an entry only up to 4 MiB of what they may need (`replica/needs.go`).

**Cost.** A tenant that has ever had a document of 1 MiB gets four puts or one add to an entry.

**What stands.** An entry that 0.2.0 has committed must be applied as one, and needs the memory that it needed there. No caller of this release can make one, so R6 holds.
A node that is caught in this under 0.2.0 needs a higher memory limit until its next checkpoint, a minute later.

**Tests.** `TestAnAddIsWeighedByAPutThatIsNotYetApplied` and `TestAFollowerThatCatchesUpReservesWhatItsEntriesGiveNoticeOf`.

**Found by** an independent test of the store, made by a model.
