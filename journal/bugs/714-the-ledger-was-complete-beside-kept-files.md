# 714. The ledger said `complete` while writes lay in kept files

**How it showed.** Damage left an acknowledged write only in files that no node can read. Both regions called the ledger complete. Two of the three folders with such files raised no alarm either.

**Cause.** Only writes that were still to be filed counted against it.

**Fix.** `replica/kept_files.go` lists the files of all three folders. While a node has one, it raises `files_kept`, and neither region calls that shard's ledger complete.
The shard still counts as settled, since nothing is under way.

**Cost.** `stranded_complete` stays false until an operator takes the files away. A node that is down cannot tell of its files.

**Test.** `TestTheLedgerIsNotCompleteWhileKeptFilesMayHaveWrites`.

**Found by** the project's own review of its admitted limits, made by a model.
