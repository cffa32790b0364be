# 1130. A replay by name met a stranded deletion

**How it showed.** Ann and Bob created one name without keys, and Ann's creation and write were stranded. A second takeover stranded the deletion of Bob's tenant. On the survivor a bulk replay put Ann's write into his tenant, unforced. The rejoin erased it from the store and from the ledger.

**Cause.** A replay can enter another tenant in two ways: after a forced creation, and by name. The fix of [990](990-a-forced-creation-met-a-stranded-deletion.md) made only the first wait for word of a deletion.

**Fix.** The second waits too. Until the ledger is complete, such a write has the conflict `tenant`, and its replay is `unavailable`, even by force.

**Cost.** It waits through an outage.

**What stands.** A client's own retry is not held up. It is a new write to whichever tenant has the name, and shares that tenant's fate, as `docs/ledger.md` says.

**Test.** `TestNoWriteIsReplayedByNameIntoATenantWhoseDeletionMayBeStranded`.

**Found by** an independent test of the tools and the ledger, made by a model.
