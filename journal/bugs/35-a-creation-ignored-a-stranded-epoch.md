# 35. A creation ignored the epoch of the stranded one that it repeated

**How it showed.** An import created a tenant at epoch 1,000,003, and a takeover stranded the creation. An application created the tenant again, which closed the item as a repeat, and the tenant went on at a low epoch.

**Cause.** A creation allowed for what takeovers can add to an epoch, but took every earlier tenant of the name to have begun at the first.

**Fix.** It now begins above every item that the ledger has for the name, open or closed, and above any epoch that was undone in this region (`create` in `shard/handover.go`).

**Test.** `TestARepeatOfAStrandedCreationPassesTheEpochThatItUsed`, in `test/stories`.

**Cost.** Two more look-ups for each creation. The command has a new field, `above_stranded`, and applies as before without it.

**Found by** an independent review of `cd3f5b49`.
