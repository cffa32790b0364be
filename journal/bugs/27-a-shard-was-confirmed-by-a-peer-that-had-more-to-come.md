# 27. A restarted shard was confirmed by a peer shard that did not show all that it had

**How it showed.** East handed a tenant to West and came back on disks from before that. West confirmed it from a state that lacked the move, and both regions then wrote the tenant through a cut.
It took one of three things: the answer came from a leader that West had replaced, or West was still committing the move, or the move was late on the link and arrived after the answer.

**Cause.** The answer echoed East's new incarnation from the leader's memory. It proved that it was given after the restart, but not that West's inbox would take nothing more from before it.

**Fix.** A shard first commits the incarnation of a peer shard that waits, and echoes only what it has committed (`notePeerRestart` in `shard/takeover.go`). The same command draws a random *inbox key*.
Batches carry the key that their sender last heard, and the inbox refuses any other. Comparing incarnations alone would not do: they have no order, so a late greeting of the earlier run could reopen the inbox to it.

**Tests.** `TestAReplacedLeaderDoesNotConfirmARestartedPeerShard`, `TestAShardDoesNotConfirmItsPeerWhileItIsStillCommittingThatPeersEntries` and `TestAShardTakesNoEntriesFromARunOfItsPeerThatItHasConfirmedTheEndOf`, in `test/stories`.

**Cost.** A confirmation takes one more commit in the other region, so a shard that cannot commit there confirms nobody. There is a new command, two new fields in a shard's state, and up to ten bytes more in each batch and heartbeat.

**Found by** an independent review of `cd3f5b49`.
