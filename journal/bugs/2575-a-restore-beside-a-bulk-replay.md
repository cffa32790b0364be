# 2575. A restore beside a bulk replay deleted earlier orders

**How it showed.** A bulk replay was running, and no client wrote. A restore to a time after the takeover deleted thousands of the replayed orders, named none, and exited with 0.

**Cause.** It read the ledger once, before its first write.

**Fix.** It reads each restored tenant's ledger again after its last write. It names the earlier writes that were made again meanwhile, and fails. A repeat of the restore keeps them.

**Not chosen.** Refusing to begin beside a bulk replay would miss one that begins later, a single replay, and a client's retry.

**Cost.** Two more listings for each tenant, in a cluster that has had a takeover or a loss.

**Test.** `TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater`.

**Found by** a model, testing on real processes.
