# 340. A stranded write was replayed into another tenant of its name

**How it showed.** East created a tenant, West took over and wrote it, and East, on disks from before the creation, took over in turn and gave the name to somebody else.
A replay without force then put West's three writes into the new tenant. No deletion of either tenant was involved.

**Cause.** A write was tied to a stranded creation only if both were of one branch or one term. Here the creation was in East's log and the writes in West's.

**Fix.** A write from before the present tenant's first epoch belongs to the ledger's last creation before it, and enters no other tenant until that is forced.

The deletion of the new tenant also erased such writes. Each now says whose it is ([341](341-writes-to-a-revived-tenant-outlive-its-deletion.md)), and the epochs judge only those that cannot.

**Tests.** `TestAWriteStrandedApartFromItsCreationDoesNotEnterANamesake`, `TestADeletionSparesAWriteThatWasStrandedApartFromItsCreation`.

**Found by** the simulator, once its checker knew whose each document is: one seed in 5,000.
