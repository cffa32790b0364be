# 1762. A stranded restore repeated a number

**How it showed.** A backup was restored into another existing tenant during a cut, and West then took over. It gave a number that a restored order had, and the replays left two orders with it.

**Cause.** The write that passes the backup's numbers was stranded with the records.

**Fix.** That write is safe, and comes before any record. So such a restore fails in a cut. A repeated restore makes it again, since the first may not have been confirmed.

**Test.** `TestKeysAndNumbersGoThroughAnImportABackupAndARestore`.

**Found by** an independent test, made by a model.
