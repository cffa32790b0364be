# 102. An abandoned log counted as delivered

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), a survivor acknowledged repeats with `Durability: both` in a cut, while the other region showed that it lacked those writes.
In another run the survivor then came back on old disks, and 17 such acknowledgements were lost. A possible loss was listed.

**Cause.** A survivor that passes `--log-budget` abandons its log, and raises the undo floor to the log's end (`shard/retention.go`). A shard's next leader takes that floor for what the other region has (`resetSender` in `mirror/send.go`).
A new write with `both` is refused while the link is down, but a repeat only waits until its offset is delivered, and so is answered at once.

**Fix.** A shard that abandons its log records how far the other region had it, until that region has been re-seeded past the floor. A new leader, the wait of a `both` write or a discard, and the backlog in the status
all go by that (`knownDelivered` in `shard/outbox.go`).

**Test.** `TestAnAbandonedLogDoesNotCountAsDelivered`, in `test/stories`.

**Cost.** One more field in the shard's state.

**Found by** an independent reader's check of the promises, on real processes.
