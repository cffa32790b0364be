# 1131. A restore overwrote the successor of a stranded deletion

**How it showed.** In a cut, East created a tenant, a backup saved it, and East deleted it. West took over, and created the name for another customer under the same idempotency key. A restore of the whole backup put the first customer's records over the second's. Nor was the first ever listed as deleted.

**Cause.** Three places decided whether a tenant was the saved one, each in its own way. Under a name with no listed deletion, a shared creation was enough. But a request can be repeated, so a creation proves nothing: see 705, 940, 956 and 980. And the list had only tenants that had left a tombstone, which one with an undone creation does not.

**Fix.** One function decides, `prove` in `archive/identity.go`. It asks for something that no request can make twice: the saved write in force, or a saved change of epoch, with its millisecond, in the tenant's history. A backup has that change as `landmark`. The list of deleted tenants goes by condemnations.

Three more of the kind went with it:

- Between a plan and its run, a tenant is also known by its first epoch.
- A tenant that is to be filled because nobody has written it must still be unwritten at its turn.
- The key under which a restore creates a tenant has the landmark, so two saved tenants with one creation stay two.

**Rejected.** The first epoch alone: two clusters give the same ones. The saved write alone: it is lost just when a backup is most needed.

**Cost.** A backup and a plan each make one more read for a tenant. `--tenant` must name a tenant whose creation was stranded and then retried or replayed, and one that an application has created and written in a new cluster.

**Test.** `TestARestoreSparesTheSuccessorOfAStrandedDeletion`, `TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade`, `TestATenantWhoseCreationAndDeletionWereStrandedIsListedAsDeleted`.

**Found by** an independent test of the tools and the ledger, made by a model.
