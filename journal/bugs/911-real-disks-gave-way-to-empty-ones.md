# 911. Real disks gave way to empty ones that had never served

**How it showed.** A survivor was started once with its volumes not mounted. Its real disks were put back one node at a time, and each node erased its replicas.
The region ended up empty, and `homeport recover` could not make it writable while the other region was down.

**Cause.** The shards had formed again, and a history that is running outvotes a disk that has just turned up. Nothing asked whether anybody had confirmed it.
This is [702](702-nodes-erased-themselves-for-a-stranger.md) without a placement.

**Fix.** A shard's replica gives way to a group that formed from nothing only while its node follows a directory that is in force (`awaitsDirectory`).
Meanwhile it raises `only_copy`, and the ledger is not called complete.

Two waits needed an end. A directory that a member ignores for an unrelated one counts as refounded, so that `recover` speaks for it where `init` cannot.
And a node that has heard no other directory for 10 s shows the waits of the one that it ignores, and passes orders to it (seed 3920000399).

**Cost.** Until then the shard runs on its other two replicas, which can take no write in any case. The directory's own replica still gives way, since a directory
needs a leader to be confirmed. Its operations and audit trail are then lost, and its credentials are those that the other region has.

**Test.** `test/stories/olddisks/unmounted_test.go`.

**Found by** a story for bug 712, made by a model.
