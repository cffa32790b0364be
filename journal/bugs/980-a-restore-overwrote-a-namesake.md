# 980. A restore overwrote the namesake of a stranded creation

**How it showed.** A backup had a tenant that East created in a cut. West took over, and gave the name to somebody else. A restore put the first customer's records over the second's.

**Cause.** Identities were compared only under a name that had had a deletion.

**Fix.** They are always compared (`archive/identity.go`). A restore creates a tenant under an idempotency key that is made from the saved identity, so a repeat knows its own work.

**Cost.** A tenant that was created by hand in a new cluster, or by a restore of 0.2.0, is overwritten only if `--tenant` names it, or if it was never written and the cluster has had no takeover or loss. A backup has one more member, `first_home`.

**Test.** `TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce`.

**Found by** a review of the fixes of backups, made by a model.

**Two more of this kind** are [1101](1101-a-survivor-with-no-tenants-passed-for-new.md) and [1102](1102-an-old-backup-overwrote-a-namesake.md).
