# 798. The documents disagreed

**How it showed.** Sixteen pairs of statements contradicted each other: on quotas in backups, founding, discarded documents, unknown gRPC fields, a replaced node's stranded write, the upgrade from 0.1.0, `both` writes, purging, a power loss while the witness is down, old disks, raises of epochs, imported epochs, a reader's rights, the open bugs, writing in a cut, and limits that no longer applied.

**Cause.** A fact stood on several pages and in a command's help, and a change reached only some of them.

**Fix.** Each pair now says what the code does, and the stale limits are gone. A reader may ask for a failover's dry run, as the stronger of its two statements promised.

**Cost.** None.

**Test.** `test/readme` demands that the README's known issues are the marked tests. No test compares the other statements.

**Found by** a reading of the promises, by a model.
