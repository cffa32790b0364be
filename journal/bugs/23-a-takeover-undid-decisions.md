# 23. A takeover undid a discard, a quota or a move that had been acknowledged

**How it showed.** An operator discarded a stranded refund just as the link failed, and the region died. After the takeover the item was open, nothing said why, and a replay of everything made the refund.
A quota that was set in a cut, and a move that changed only a tenant's home, were undone with nothing left but a count.

**The cause.** Only writes and creations were filed. A discard was answered before the other region had it.

**The fix.** A discard is answered once both regions have it, unless the other is deposed. And the survivor makes a stranded discard, quota or change of home again as it files it (`shard/decisions.go`). For a quota or a home it does so
only if nobody has changed that since the takeover, and the tenant is surely the same. Either way the takeover names the tenant, in `undone_settings_of`.

We did not answer a discard at once in a known cut, as is done for a quota. The survivor of that cut could replay the write before it heard of the discard, and a replay cannot be taken back.

We did not make them items of the ledger. They touch no record, so there is nothing for an operator to compare, and every program that reads the ledger would have had to learn two more kinds.

**What is left.** Until the deposed region is back, the survivor cannot know of these decisions, as it cannot know of stranded writes. So a discard that was made while the other region was deposed can be overtaken by a replay there, if that
region takes over first. The ledger says `"complete": false` meanwhile.

**The tests.** Those of `decisions_test.go`, in `internal/core` and in `internal/core/shard`.

**What it cost.** A discard takes a round trip of the link, and is not acknowledged in a cut. So `homeport stranded discard` now sends many of a tenant's at once. The console still sends them in turn.
