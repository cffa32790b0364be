# 51. Nodes panicked

**The discard of an intact item ended one leader after another.** An item that overwrote an earlier stranded write refers to that item for its `before`. A re-seed had gone on without the earlier one, which was lost to damage.
To describe the later item was then an error. In a listing that refused the page. In the answer to a discard it failed the batch that was being applied, which stops the node, and the caller's retry did the same to the next leader.

A missing `before` is now shown as omitted. And the answer is read through a source of its own, so that nothing which it fails to read can fail the batch: only the proposer builds an answer, and the other replicas have applied the command.
`TestAnItemIsListedAndDiscardedThoughTheOneThatItOverwroteIsLost` shows it. It cost nothing.

**A follower that rehearsed a snapshot called a nil function.** A follower with no room for a snapshot beside its old replica first takes it as a rehearsal. If a value was damaged at the sender, the follower was to search its log for it,
but only a real transfer had been given the function that searches. Both now get it in one place (`receiveChunk` in `replica/snapshot_receive.go`). `TestASnapshotIsRehearsedThoughItsSenderHasADamagedValue` shows it. It cost nothing.

**Found by** an independent review of `cd3f5b49`.
