# 2408. One unreadable file stopped the archive

**How it showed.** A file gave `EIO`. After a restart the archive recorded nothing more, and no time of that copy could be restored.

**Cause.** Only a short read or a bad checksum counted as damage, since mending gave files up. Any other failure was retried for ever.

**Fix.** `EIO` and `EBADMSG` are damage too. That is safe even if they pass, since [mending keeps the files](2323-the-archive-deleted-what-it-could-restore.md).

**Cost.** None.

**Test.** `TestAFileThatTheDiskCannotReadIsAHole`.

**Found by** a model, testing on real processes.
